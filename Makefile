# Everything here needs Go, a C compiler and make, and some tests npm. Go fetches the modules and staticcheck that go.mod pins.

# Without cgo, recovering a sender is five times slower, and there is no race detector.
export CGO_ENABLED = 1

.PHONY: browser build demo test lint portable

build:
	go build -o bin/keelhaul ./cmd/keelhaul

demo: build
	bin/keelhaul demo

# The tests against real processes get the machine to themselves. They build the command, which Go's test cache
# does not see, so they always run.
test: lint browser
	go test -race -timeout 30m $$(go list ./... | grep -v /e2e)
	go test -race -timeout 30m -count=1 ./e2e/...

# The dashboard's test is skipped without Chromium. Where that takes no password, install it.
browser:
	@command -v chromium >/dev/null || { [ "$$(id -u)" = 0 ] && apt-get update -qq && apt-get install -qq --no-install-recommends chromium fonts-dejavu-core; } \
		|| echo "The dashboard will not be tested in a browser; install chromium for that."

lint: portable
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(go list -f '{{.Dir}}' ./...) | sort -u); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; fi
	go vet ./...
	go tool staticcheck ./...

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
