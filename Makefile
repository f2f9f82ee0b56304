# Everything here needs Go, a C compiler and make. The linters and some tests also need npm.
# Go fetches the modules and the tools that go.mod pins.

# Without cgo, recovering a sender is five times slower, and there is no race detector.
export CGO_ENABLED = 1

.PHONY: browser build check check-tests demo engine evm geth soak test lint lint-engine lint-go lint-js nginx portable promtool tinyproxy vulncheck

build:
	go build -o bin/keelhaul ./cmd/keelhaul

# EVM chains need keelhaul-engine. It is under the GPL, and so has a module of its own.
evm: build engine

engine:
	built=$$(go -C engine tool -n keelhaul-engine) && install -D "$$built" bin/keelhaul-engine

# Stock geth is the engine's judge in the tests.
geth: engine
	built=$$(go -C engine tool -n geth) && install -D "$$built" bin/geth

demo: build
	bin/keelhaul demo

SIMULATION = internal/testing/sim
MODEL = internal/platform/raftlog/model
CORES := $(shell nproc)

# The check for each change. It lints and tests the packages that differ from BASE, with no race detector and no real
# network, and of a simulation only a few seeds. It vets all packages, since a change can break those that import it.
BASE ?= $(shell git merge-base HEAD @{upstream} 2>/dev/null || echo HEAD)
CHANGED_FILES = $(shell git diff --name-only $(BASE); git ls-files --others --exclude-standard)
CHANGED_DIRS = $(shell dirname -- . $(CHANGED_FILES) | sed 's,/testdata.*,,')
ALL_PACKAGES = $(shell go list -f '{{.Dir}}' ./... | sed 's,^$(CURDIR)/,,')
CHANGED = $(addprefix ./,$(sort docs internal $(filter $(CHANGED_DIRS),$(ALL_PACKAGES))))
check:
	@$(MAKE) --no-print-directory --keep-going -j2 --output-sync check-tests lint-go LINTED='$(CHANGED)' \
		$(if $(filter %.js %.mjs %.ts,$(CHANGED_FILES)),lint-js)

check-tests:
	go test -short $(filter-out ./e2e% ./$(SIMULATION)%,$(CHANGED))
	$(if $(filter ./$(SIMULATION)%,$(CHANGED)),go test -short -run '^Test(Seeds|Transcripts)$$' ./$(SIMULATION)/...)

# Fresh seeds of the simulation, and then half an hour at full load, which needs about 16 cores.
SOAK_SEEDS ?= 20000
soak: build
	go test ./$(SIMULATION)/whole -run Seeds -v -timeout 0 -fresh -seeds $(SOAK_SEEDS)
	mkdir -p run && dir=$$(mktemp -d run/soak-XXXXXX) && \
		bin/keelhaul bench --workload workloads/soak.json --seed $$(date +%s) --dir $$dir --report $$dir.json

# make test runs four stages of lanes, and then prints the tests' times, all failures and all skips. The first two take every core,
# and together could take all memory. The others keep real time, and the networks count on all cores. The lanes of a stage run side by
# side, unless the machine has fewer than eight cores. `make test LANES=units` runs only one. See journal/ci.md.
STAGE_1 = build cores cores-race lint
STAGE_2 = whole
STAGE_3 = units gateway engine purego no-avx512 no-avx
STAGE_4 = networks overload
LANES = $(STAGE_1) $(STAGE_2) $(STAGE_3) $(STAGE_4)
RESULTS = run/test
# The directory is a goal so that a stage without lanes does nothing.
RUN_LANES = $(MAKE) --no-print-directory $(if $(filter 1 2 3 4 5 6 7,$(CORES)),-j1,-j) --silent $(RESULTS)
# npm runs first, because Go's tools fail if its directory changes while they walk the tree.
test: export PATH := $(PATH):$(CURDIR)/bin
test: browser promtool nginx tinyproxy node_modules/.package-lock.json
	@rm -rf $(RESULTS) && mkdir -p $(RESULTS) && go tool -n gotestsum >/dev/null
	@+$(RUN_LANES) $(addprefix run-lane-,$(filter $(LANES),$(STAGE_1)))
	@+$(RUN_LANES) $(addprefix run-lane-,$(filter $(LANES),$(STAGE_2)))
	@+$(RUN_LANES) $(addprefix run-lane-,$(filter $(LANES),$(STAGE_3)))
	@+$(RUN_LANES) $(addprefix run-lane-,$(filter $(LANES),$(STAGE_4)))
	@go run ./internal/testing/lanes $(LANES:%=$(RESULTS)/%)

# A lane's output goes to its .log too, and its tests' events to its .json. It makes a file .ok if it passes.
run-lane-%:
	@began=$$(date +%s); \
	{ $(MAKE) --keep-going lane-$* LANE=$* 2>&1 && touch $(RESULTS)/$*.ok; } | tee $(RESULTS)/$*.log; \
	echo "The lane $* took $$(( $$(date +%s) - began )) s."

# The timeout only ends a package that hangs. It is half an hour on 32 cores, and grows as the machine shrinks.
TIMEOUT = $(shell echo $$(( 30 * ($(CORES) < 32 ? 32 : $(CORES)) / $(CORES) )))m
GOTESTSUM = go tool gotestsum --format standard-quiet --jsonfile $(RESULTS)/$(LANE).json
GO_TEST = $(GOTESTSUM) -- -count=1 -timeout $(TIMEOUT)

# This lane fills Go's build cache for the later stages.
lane-build: geth
	go -C engine list -export -test -race ./... >/dev/null
	go list -export -test -race ./... >/dev/null
	go list -export -test ./e2e ./internal/gateway ./cmd/keelhaul >/dev/null
	go test ./e2e/harness -count=1 -timeout $(TIMEOUT) -run TestTheEarlierReleasesCanBeBuilt

lane-whole:
	$(GO_TEST) -race $$(go list ./$(SIMULATION)/... | grep '/$(SIMULATION)/')

# The race detector makes the model's search and the simulation of the cores ten times slower. Only the book starts
# goroutines there, so a few seeds get the detector.
lane-cores:
	$(GO_TEST) ./$(SIMULATION) ./$(MODEL)/...

lane-cores-race:
	$(GO_TEST) -race ./$(SIMULATION) -run '^Test(Seeds|Stalls)$$' -seeds 4

lane-lint: lint vulncheck ;

# Networks wait for their cores (see e2e/harness), so -p and -parallel need not limit them.
lane-networks:
	$(GO_TEST) -race -p 16 -parallel 1000 ./e2e/...

# Under the race detector a flood never reaches the gateway's queue, so this test also runs without it.
lane-overload:
	$(GO_TEST) ./e2e -run TestInOverload

# A package of unit tests uses one core on average, and may burst to eight. Go starts them in the order given.
FEW_CORES = GOMAXPROCS=$(shell echo $$(( $(CORES) < 8 ? $(CORES) : 8 )))
SLOWEST_UNITS = sequencer recovery gateway settlement sequencer/admission record/rules platform/config platform/disk
lane-units:
	$(FEW_CORES) $(GO_TEST) -race -p $$(( ($(CORES) + 2) / 3 )) $(wildcard $(SLOWEST_UNITS:%=./internal/%)) \
		$$(go list ./... | grep -Ev '/e2e|/$(SIMULATION)|/$(MODEL)')

# These run the packages with assembly as on other processors, and as built without it.
ASSEMBLY = ./internal/platform/batchcrypto/... ./internal/platform/fasthex ./promise ./internal/core/ethtx
lane-purego:
	GOMAXPROCS=2 $(GO_TEST) -tags purego $(ASSEMBLY)

lane-no-avx512:
	GOMAXPROCS=2 $(GO_TEST) -exec 'env GODEBUG=cpu.avx512f=off' $(ASSEMBLY)

lane-no-avx:
	GOMAXPROCS=2 $(GO_TEST) -exec 'env GODEBUG=cpu.avx512f=off,cpu.avx2=off,cpu.avx=off' $(ASSEMBLY)

lane-engine:
	$(FEW_CORES) $(GOTESTSUM) --raw-command -- go -C engine test -json -count=1 -timeout $(TIMEOUT) -race ./...

# The gateway's model of overload is built only without the race detector.
lane-gateway:
	$(FEW_CORES) $(GO_TEST) ./internal/gateway ./internal/gateway/pipeline

# The dashboard's test is skipped without Chromium. This target installs Chromium if make runs as root.
browser:
	@command -v chromium >/dev/null || { [ "$$(id -u)" = 0 ] && apt-get update -qq && apt-get install -qq --no-install-recommends chromium fonts-dejavu-core; } \
		|| echo "The dashboard will not be tested in a browser; install chromium for that."

# The tests of the alerts and of proxies are skipped without these programs. If one is missing, its target takes it from
# Debian's package into bin, without installing a server.
promtool: PACKAGE = prometheus
nginx: PACKAGE = nginx
tinyproxy: PACKAGE = tinyproxy-bin
promtool nginx tinyproxy:
	@command -v $@ >/dev/null || { mkdir -p bin && cd bin && { [ "$$(id -u)" != 0 ] || apt-get update -qq; } && \
		apt-get download -qq $(PACKAGE) && \
		dpkg-deb --fsys-tarfile $(PACKAGE)_*.deb | tar -x --strip-components=3 --wildcards './usr/*bin/$@' && \
		rm $(PACKAGE)_*.deb; } || echo "The tests that need $@ will be skipped; install $(PACKAGE) for them."

lint: portable lint-js lint-go lint-engine

lint-engine:
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l engine); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; fi
	go -C engine vet ./...
	staticcheck=$$(go tool -n staticcheck) && cd engine && "$$staticcheck" ./...

LINTED = ./...
lint-go:
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(go list -f '{{.Dir}}' $(LINTED)) | sort -u); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; fi
	go vet ./...
	go tool staticcheck $(LINTED)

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

# The public packages must compile on other systems without a C compiler. internal/imports_test.go keeps server code out of them.
PUBLIC = ./client/... ./promise/...
portable:
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build $(PUBLIC)
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go vet $(PUBLIC)
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go build $(PUBLIC)
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go vet $(PUBLIC)
