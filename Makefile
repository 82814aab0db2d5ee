JOBS ?= $(shell nproc)
export JOBS

.PHONY: sdks play bench-sdks test-sdks build build-quick package demo bench-history bench-peers bench-requests bench-landings check-manifests packages test test-release test-asan test-tsan test-mutations lint format clean

OPTIMIZED_SERVER := build/optimized/bin/subspace
# Directories are included, because deleting a file changes only their timestamps.
SERVER_INPUTS := CMakeLists.txt CMakePresets.json cmake proto src web \
  scenarios/steady.toml scenarios/training.toml scripts/build-optimized-server
# Ninja links an ordinary server to the same path. An up-to-date optimized one replaces it.
INSTALL_OPTIMIZED_SERVER := \
  if [ -e $(OPTIMIZED_SERVER) ] && [ -z "$$(find $(SERVER_INPUTS) -newer $(OPTIMIZED_SERVER))" ]; \
  then install --compare -D -t build/release/bin $(OPTIMIZED_SERVER); fi

build: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS) --target subspace-bench subspace-check subspace_python
	$(MAKE) --no-print-directory $(OPTIMIZED_SERVER)
	install --compare -D -t build/release/bin $(OPTIMIZED_SERVER)

$(OPTIMIZED_SERVER): $(shell find $(SERVER_INPUTS))
	scripts/build-optimized-server

build-quick: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS) --target subspace subspace-bench subspace-check \
	  subspace_python
	@$(INSTALL_OPTIMIZED_SERVER)

demo: build-quick
	build/release/bin/subspace-bench run scenarios/demo.toml --report build/demo.json

bench-history: build-quick
	cmake --build build/release -j $(JOBS) --target subspace-age
	PYTHONPATH=clients/python /usr/bin/python3 -u tools/growth/bench_history.py \
	  --report build/history.json

bench-peers: build build/valkey/bin/valkey-server
	scripts/install-packages tools/peers/packages.txt
	/usr/bin/python3 tools/peers/compare.py --report build/peers.json

build/valkey/bin/valkey-server:
	micromamba create -y -p $(CURDIR)/build/valkey -c conda-forge valkey-server

check-manifests: build/kubernetes/bin/kube-apiserver
	unshare --map-root-user --net --pid --mount-proc --kill-child \
	  scripts/validate-manifests build/kubernetes/bin

build/kubernetes/bin/kube-apiserver:
	micromamba create -y -p $(CURDIR)/build/kubernetes -c conda-forge etcd kubernetes-client \
	  kubernetes-server

VESSEL_COUNT ?= 200000
bench-requests: build
	cmake --build build/release -j $(JOBS) --target subspace-requests cpp_driver
	PYTHONPATH=clients/python:tests/conformance:tests/python /usr/bin/python3 \
	  tools/requests/time_requests.py --vessel-count $(VESSEL_COUNT)

bench-landings: build
	PYTHONPATH=clients/python /usr/bin/python3 tools/requests/landing_cost.py

package: build
	packaging/build-packages build/release/bin dist

packages:
	scripts/install-packages

sdks: packages
	scripts/install-packages scripts/sdk-packages.txt
	scripts/with-sdk-tools scripts/build-sdks c csharp python typescript

play: build-quick
	scripts/install-packages scripts/sdk-packages.txt
	scripts/with-sdk-tools scripts/build-sdks typescript
	scripts/with-sdk-tools node examples/browser/start.ts build/release/bin/subspace

bench-sdks: sdks
	scripts/with-sdk-tools tests/conformance/build-drivers
	PYTHONPATH=clients/python:tests/python /usr/bin/python3 tests/conformance/benchmark_decoding.py

test: test-release test-sdks test-asan test-tsan lint

build/windows-python/python.exe:
	rm -rf build/windows-python
	micromamba create -q -y -p $(CURDIR)/build/windows-python --platform win-64 -c conda-forge python=3.11

test-sdks: build-quick sdks build/windows-python/python.exe
	scripts/with-sdk-tools tests/conformance/build-drivers
	scripts/with-sdk-tools scripts/lint-sdks
	/usr/bin/python3 -m pytest tests/conformance

test-release test-asan: test-%: packages
	cmake --preset $*
	cmake --build build/$* -j $(JOBS)
	@$(INSTALL_OPTIMIZED_SERVER)
	ctest --test-dir build/$* -j $(JOBS) --output-on-failure

test-tsan: test-release
	cmake --preset tsan
	cmake --build build/tsan -j $(JOBS) --target subspace
	tests/threads/run-under-tsan

test-mutations: packages
	tests/mutations/run_mutations.py --jobs $(JOBS)

lint:
	scripts/lint

format:
	git ls-files -z -co --exclude-standard '*.cc' '*.h' | xargs -0 clang-format-19 -i

clean:
	rm -rf build dist
