JOBS ?= $(shell nproc)
export JOBS

.PHONY: build package demo packages test test-release test-asan lint format clean

build: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS) --target subspace subspace-bench subspace-check

demo: build
	build/release/bin/subspace-bench run scenarios/demo.toml --report build/demo.json

package: build
	packaging/build-packages build/release/bin dist

packages:
	scripts/install-packages

test: test-release test-asan lint

test-release test-asan: test-%: packages
	cmake --preset $*
	cmake --build build/$* -j $(JOBS)
	ctest --test-dir build/$* -j $(JOBS) --output-on-failure

lint:
	scripts/lint

format:
	git ls-files -z -co --exclude-standard '*.cc' '*.h' | xargs -0 clang-format-19 -i

clean:
	rm -rf build dist
