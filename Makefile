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
	@scripts/install-packages test lint package
	scripts/test

lint:
	@scripts/install-packages build lint
	scripts/lint

package: all
	@scripts/install-packages package
	cpack --config build/CPackConfig.cmake -B build/package
	mkdir -p dist && cp build/package/*.deb dist/

clean:
	rm -rf build dist
