JOBS ?= $(shell nproc)
export JOBS

.PHONY: build package demo bench-peers bench-requests packages test test-release test-asan test-mutations lint format clean

build: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS) --target subspace subspace-bench subspace-check

demo: build
	build/release/bin/subspace-bench run scenarios/demo.toml --report build/demo.json

bench-peers: build build/valkey/bin/valkey-server
	scripts/install-packages tools/peers/packages.txt
	/usr/bin/python3 tools/peers/compare.py --report build/peers.json

build/valkey/bin/valkey-server:
	micromamba create -y -p $(CURDIR)/build/valkey -c conda-forge valkey-server

VESSEL_COUNT ?= 200000
bench-requests: build
	cmake --build build/release -j $(JOBS) --target subspace-requests
	clients/python/generate
	PYTHONPATH=clients/python /usr/bin/python3 tools/requests/time_requests.py \
	  --vessel-count $(VESSEL_COUNT)

package: build
	packaging/build-packages build/release/bin dist

packages:
	scripts/install-packages

test: test-release test-asan lint

test-release test-asan: test-%: packages
	cmake --preset $*
	cmake --build build/$* -j $(JOBS)
	ctest --test-dir build/$* -j $(JOBS) --output-on-failure

test-mutations: packages
	tests/mutations/run_mutations.py --jobs $(JOBS)

lint:
	scripts/lint

format:
	git ls-files -z -co --exclude-standard '*.cc' '*.h' | xargs -0 clang-format-19 -i

clean:
	rm -rf build dist
