# The everyday entry points. CMake does the building.
MAKEFLAGS += --no-print-directory
.NOTPARALLEL:
.PHONY: all product demo test lint package clean

all: product
	@cmake --build build

# Without the tests.
product:
	@scripts/install-packages build
	@test -f build/build.ninja || cmake -GNinja -B build
	@cmake --build build --target product

demo: product
	build/bin/farfence bench demo

test: all
	@scripts/install-packages test lint package
	scripts/test

lint:
	@scripts/install-packages build lint
	scripts/lint

package: product
	@scripts/install-packages package
	cpack --config build/CPackConfig.cmake -B build/package
	mkdir -p dist && cp build/package/*deb dist/

clean:
	rm -rf build dist
