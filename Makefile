# Everything here needs Go, a C compiler and make. The linters and some tests also need npm.
# Go fetches the modules and the tools that go.mod pins.

# Without cgo, recovering a sender is five times slower, and there is no race detector.
export CGO_ENABLED = 1

.PHONY: browser build check demo evm geth soak test lint lint-js portable promtool vulncheck

build:
	go build -o bin/keelhaul ./cmd/keelhaul

# EVM chains need go-ethereum's geth, unmodified. It is under the GPL, and so has a module of its own.
evm: build geth

geth:
	built=$$(go -C geth tool -n geth) && install -D "$$built" bin/geth

demo: build
	bin/keelhaul demo

SIMULATION = internal/testing/sim
PACKAGES_AT_ONCE = $(shell echo $$(( ($$(nproc) + 3) / 4 )))
# The race detector makes the model's search and the simulation of the cores ten times slower. Only the book starts
# goroutines there, so a few seeds get the detector. The gateway's model of overload is built only without it.
MODEL = internal/platform/raftlog/model
UNITS = $$(go list ./... | grep -Ev '/e2e|/$(SIMULATION)|/$(MODEL)')

# The check for each change: the linters, the unit tests and a few seeds, with no race detector and no real network.
check: lint
	go test -short $(UNITS) ./$(SIMULATION)/...

# Fresh seeds of the simulation, and then half an hour at full load, which needs about 16 cores.
SOAK_SEEDS ?= 20000
soak: build
	go test ./$(SIMULATION)/whole -run Seeds -v -timeout 0 -fresh -seeds $(SOAK_SEEDS)
	mkdir -p run && dir=$$(mktemp -d run/soak-XXXXXX) && \
		bin/keelhaul bench --workload workloads/soak.json --seed $$(date +%s) --dir $$dir --report $$dir.json

# The tests run in three stages, so that tests which use real clocks never compete with tests that take every core.
#  1. The unit tests run one package for every four cores.
#  2. The simulation, which takes every core, runs alone.
#  3. The tests against real processes run one network for every eight cores (see e2e/harness). They build the
#     command, which Go's test cache does not see, so they always run. Under the race detector a flood never
#     reaches the gateway's queue, so the test of overload also runs without it.
# Before them, geth is built beside the linters, so that no test waits for its build. npm runs first, because Go's
# tools fail if its directory changes while they walk the tree.
test: export PATH := $(PATH):$(CURDIR)/bin
test: browser promtool node_modules/.package-lock.json
	$(MAKE) -j3 --output-sync geth lint vulncheck
	go test -race -timeout 30m -p $(PACKAGES_AT_ONCE) $(UNITS)
	go test -timeout 30m ./$(MODEL) ./$(SIMULATION) ./internal/gateway
	go test -race ./$(SIMULATION) -run TestSharedWork -seeds 8
	go test -race -timeout 30m -p 1 $$(go list ./$(SIMULATION)/... | grep '/$(SIMULATION)/')
	go test -race -timeout 30m -count=1 ./e2e/...
	go test -count=1 ./e2e -run TestInOverload

# The dashboard's test is skipped without Chromium. This target installs Chromium if make runs as root.
browser:
	@command -v chromium >/dev/null || { [ "$$(id -u)" = 0 ] && apt-get update -qq && apt-get install -qq --no-install-recommends chromium fonts-dejavu-core; } \
		|| echo "The dashboard will not be tested in a browser; install chromium for that."

# The alerts' test is skipped without promtool. This target takes it from Debian's package, without installing a server.
promtool:
	@command -v promtool >/dev/null || { mkdir -p bin && cd bin && { [ "$$(id -u)" != 0 ] || apt-get update -qq; } && \
		apt-get download -qq prometheus && dpkg-deb --fsys-tarfile prometheus_*.deb | tar -x --strip-components=3 ./usr/bin/promtool && \
		rm prometheus_*.deb; } || echo "The alerts will not be tested; install Prometheus, for promtool, for that."

lint: portable lint-js
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(go list -f '{{.Dir}}' ./...) | sort -u); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; fi
	go vet ./...
	go tool staticcheck ./...

# This lints all JavaScript and TypeScript, forbids import cycles, and checks the types of the SDK and its tests.
lint-js: node_modules/.package-lock.json
	npm run --silent lint

node_modules/.package-lock.json: package-lock.json
	npm ci --ignore-scripts --no-audit --no-fund --prefer-offline

# govulncheck fails if the code calls a function with a known vulnerability. It downloads its database on every run.
# Only a failed download skips the check; any other error fails it.
vulncheck:
	@output=$$(go tool govulncheck ./... 2>&1); status=$$?; \
	echo "$$output"; \
	if [ $$status -ne 0 ] && echo "$$output" | grep -q '^govulncheck: fetching vulnerabilities: '; then \
		echo "SKIPPED: govulncheck could not reach its database, so nothing was checked for known vulnerabilities."; \
	else \
		exit $$status; \
	fi

# The public packages must compile on other systems without a C compiler, and must import no server code.
PUBLIC = ./client/... ./promise/...
PUBLIC_MAY_IMPORT = /internal/(core/genesis|core/refusal|platform/jsonrpc/rpcclient|platform/batchcrypto/keccak)$$
portable:
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build $(PUBLIC)
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go vet $(PUBLIC)
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go build $(PUBLIC)
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go vet $(PUBLIC)
	@forbidden=$$(go list -deps $(PUBLIC) | grep "^$$(go list -m)/internal/" | grep -Ev '$(PUBLIC_MAY_IMPORT)'); \
	if [ -n "$$forbidden" ]; then echo "the public packages must not import:"; echo "$$forbidden"; exit 1; fi
