# Everything here needs only Go, a C compiler and make. Go fetches the modules and staticcheck that go.mod pins.

# Without cgo, recovering a sender is five times slower, and there is no race detector.
export CGO_ENABLED = 1

.PHONY: build demo test lint

build:
	go build -o bin/keelhaul ./cmd/keelhaul

demo: build
	bin/keelhaul demo

# The tests against real processes get the machine to themselves. They build the command, which Go's test cache
# does not see, so they always run.
test: lint
	go test -race -timeout 30m $$(go list ./... | grep -v /e2e)
	go test -race -timeout 30m -count=1 ./e2e/...

lint:
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(go list -f '{{.Dir}}' ./...) | sort -u); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; fi
	go vet ./...
	go tool staticcheck ./...
