# The everyday entry points. CMake does the building.
MAKEFLAGS += --no-print-directory
.NOTPARALLEL:
.PHONY: all demo test lint package clean

all:
	@scripts/install-packages build
	@test -f build/build.ninja || cmake -GNinja -B build
	@cmake --build build

demo: all
	build/bin/farfence bench demo

test: all
	ctest --test-dir build --output-on-failure

lint:
	@scripts/install-packages build lint
	scripts/lint

clean:
	rm -rf build build-* dist
