OUT ?= dist
ARCH ?= $(shell go env GOARCH)
VERSION ?= 0.$(shell git log -1 --date=format:%Y%m%d.%H%M%S --format=%cd+g%h)

# Two packages at a time, because many tests run real processes against real deadlines.
# No cached results, because the cache cannot see what those processes were built from.
.PHONY: test
test:
	go test -p 2 -count=1 -timeout 60m ./...
	go test -race -count=1 -run BesideThePlanner ./internal/engine/node

# Fails unless the tests catch every planted bug. It fills every core, so run nothing timed beside it.
.PHONY: planted
planted:
	go test -count=1 -timeout 60m ./internal/lab/sim/planted -plant

# Runs the packages whose tests are short under the race detector. It slows them past their deadlines,
# so only a race or a broken build fails here, and the test target judges the rest.
# The detector's pointer checks would stop bbolt on the files that tests damage on purpose.
LONG_TESTS = clients/python|cmd/bracket|packaging|replica|server|server/(console|standing)|sim/(chaos|feeding|replay)|node|cluster|span|iec104|modbus|opcua|estimate
RACE_PACKAGES ?= $(shell go list ./... | grep -vE '/($(LONG_TESTS))$$')
# These wait for promtool, and would use up their package's time.
ALERT_HISTORIES = ^Test(AlertRulesFollow|AlertFollows|AlertFires|KnownBugAlert|AlarmStaysEnded)
RACE_TEST = go test -race -gcflags=go.etcd.io/bbolt/...=-d=checkptr=0 -vet=off -count=1 -timeout 2m -skip '$(ALERT_HISTORIES)'
.PHONY: race
race:
	mkdir -p $(OUT)
	@$(RACE_TEST) -exec true $(RACE_PACKAGES) >/dev/null
	@$(RACE_TEST) $(RACE_PACKAGES) 2>&1 | tee $(OUT)/race.log
	! grep 'WARNING: DATA RACE' $(OUT)/race.log

.PHONY: build
build:
	CGO_ENABLED=0 GOARCH=$(ARCH) go build -trimpath -o $(OUT)/bracket ./cmd/bracket

# Writes docs/commands.md from the commands' help texts.
.PHONY: docs
docs:
	go test -count=1 ./cmd/bracket -run TestCommandReferenceIsCurrent -update

# The cases that show open bugs. They take minutes, and some need the programs that .ci/run installs.
.PHONY: known
known: build
	known/run.py $(OUT)/bracket

# Cases of bugs that are fixed. They judge real deadlines, so run them on a quiet machine.
.PHONY: mended
mended: build
	known/run.py $(OUT)/bracket known/mended/*.case

# nfpm is run at a named version, which keeps its modules out of go.mod.
NFPM ?= go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2
.PHONY: deb
deb: build
	OUT=$(OUT) ARCH=$(ARCH) VERSION=$(VERSION) $(NFPM) package --config packaging/nfpm.yaml --packager deb --target $(OUT)

# Needs the linters that .ci/run installs.
.PHONY: lint lint-go lint-shell lint-python lint-console
lint: lint-go lint-shell lint-python lint-console

lint-go:
	golangci-lint run ./...

lint-shell:
	git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck

lint-python:
	ruff check
	ruff format --check
	cd clients/python && mypy
	mypy --strict known/run.py

lint-console:
	npm run --silent --prefix internal/server/console lint
