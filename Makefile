# The everyday entry points. CMake does the building.
MAKEFLAGS += --no-print-directory
.NOTPARALLEL:
.PHONY: all product demo test check lint package clean

all: product
	@cmake --build build

# Without the tests.
product:
	@scripts/install-packages build
	@test -f build/build.ninja || cmake -GNinja -B build
	@cmake --build build --target product

demo: product
	build/bin/farfence bench demo

test:
	@scripts/install-packages build test lint package
	scripts/test

# Only what differs from the commit BASE.
BASE = HEAD
check: all
	@scripts/install-packages test lint package
	scripts/check.py $(BASE)

lint:
	@scripts/install-packages build lint
	scripts/lint

# A build of its own, with full debugging information.
package:
	@scripts/install-packages build package
	@cmake -GNinja -B build/package -DCMAKE_CXX_FLAGS_RELWITHDEBINFO="-O2 -g -DNDEBUG"
	@cmake --build build/package --target product
	cpack --config build/package/CPackConfig.cmake -B build/package/packed
	mkdir -p dist && cp build/package/packed/*deb dist/

clean:
	rm -rf build dist
