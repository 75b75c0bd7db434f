# Two packages at a time, because many tests run real processes against real deadlines.
.PHONY: test
test:
	go test -p 2 ./...

.PHONY: build
build:
	CGO_ENABLED=0 go build -trimpath -o bin/bracket ./cmd/bracket

# Needs the linters that .ci/run installs.
.PHONY: lint
lint:
	golangci-lint run ./...
	git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
	git ls-files -z '*.py' | xargs -0r ruff check
	git ls-files -z '*.py' | xargs -0r ruff format --check
	git ls-files -z 'clients/*.py' | xargs -0r mypy --strict
