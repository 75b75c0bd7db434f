OUT ?= dist
ARCH ?= $(shell go env GOARCH)
VERSION ?= 0.$(shell git log -1 --date=format:%Y%m%d.%H%M%S --format=%cd+g%h)$(if $(shell git --no-optional-locks status --porcelain),.dirty)

CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# These packages never wait for a real clock, so they need only the processor time that the others leave.
# The tests of all the others are timed: they run real processes or sockets against real deadlines.
SIMULATED = internal/(model|engine|server/standing|field/(feed|hub|mqtt|sensor|station)|lab/(check|estimate|workload|sim/(chaos|feeding|onset|overload|planted|replay)))
packages = $(shell go list ./... | grep $(1) -E '/$(SIMULATED)(/|$$)')
SIMULATED_PACKAGES = $(call packages)
TIMED_PACKAGES = $(call packages,-v)

# A command that makes its arguments give way to the timed tests.
YIELD ?= nice -n 19
# Simulations make much garbage and keep little.
SIMULATE = GOGC=400 $(YIELD)
# No cached results, because the cache cannot see what a test's processes were built from. The linter runs vet.
GO_TEST = go test -count=1 -vet=off -timeout 80m
# Timed tests must not crowd each other.
FEW_AT_ONCE = -p $$(($(CORES) < 16 ? 2 : 4)) -parallel $$(($(CORES) < 8 ? $(CORES) : 8))

# Runs every scenario and named seed, and a tenth of each search. SEARCH=full runs all of each.
SEARCH ?= tenth
.PHONY: test test-timed test-simulated
test:
	@BRACKET_SEARCH=$(SEARCH) $(MAKE) --no-print-directory --keep-going -j 2 test-timed test-simulated

# The longest begin first. Only the compiler and the linker get this GOGC, so that servers collect as they do at a site.
test-timed:
	@GOGC=400 $(GO_TEST) -exec 'env -u GOGC' $(FEW_AT_ONCE) ./internal/server ./cmd/bracket ./internal/server/console ./packaging $(TIMED_PACKAGES)

test-simulated:
	@$(SIMULATE) $(GO_TEST) -p 2 -exec '"$(CURDIR)/internal/testkit/spread.sh"' $(SIMULATED_PACKAGES)

# Fails unless the tests catch every planted bug.
.PHONY: planted
planted:
	$(SIMULATE) $(GO_TEST) ./internal/lab/sim/planted -plant

# Runs a few seeds of every kind while the store works out its caches anew at each tick.
# A tenth is 30 seeds, and one more gives the rarer kinds a second seed.
.PHONY: invariants
invariants:
	@BRACKET_SEARCH=tenth $(SIMULATE) $(GO_TEST) -tags invariants ./internal/lab/sim/chaos -run '^TestPromisesHold' -seeds 31

# These spend their time in other programs, or are simulations.
NOT_RACED = clients/python|packaging|server/console|sim/(chaos|feeding|onset|overload|replay)|estimate
# These are slow under the detector, so they run a tenth of each search, and give way to the timed tests.
RACED_SLOWLY = cmd/bracket|cluster|iec104|modbus|opcua
raced = $(shell printf '%s\n' $(1) | grep -vE '/($(NOT_RACED)|$(RACED_SLOWLY))$$')
# These wait for promtool, and would use up their package's time.
ALERT_HISTORIES = ^Test(AlertRulesFollow|AlertFollows|AlertFires|KnownBugAlert|AlarmStaysEnded)
.PHONY: race race-timed race-slow race-simulated
race: race-timed race-slow race-simulated

# The detector slows these tests past their deadlines, so only a race or a broken build fails here.
# It reports to files, so that a race counts in a process that a test has started too.
# Its pointer checks would stop bbolt on the files that tests damage on purpose.
define race
	@rm -rf $(OUT)/$@ && mkdir -p $(OUT)/$@
	@GORACE='log_path=$(abspath $(OUT))/$@/race' $(1) $(GO_TEST) -race -gcflags=go.etcd.io/bbolt/...=-d=checkptr=0 -skip '$(ALERT_HISTORIES)' -timeout 15m \
		$(FEW_AT_ONCE) $(2) >$(OUT)/$@/tests 2>&1 || true
	@sed -nE 's/^(ok|FAIL)[[:space:]]+halden/raced halden/p' $(OUT)/$@/tests
	@! grep -rh -A 60 -E 'WARNING: DATA RACE|^# halden|\[(build|setup) failed\]' $(OUT)/$@
endef

race-timed:
	$(call race,,./internal/server $(call raced,$(TIMED_PACKAGES)))

race-slow:
	$(call race,BRACKET_SEARCH=tenth $(YIELD),$(shell go list ./... | grep -E '/($(RACED_SLOWLY))$$'))

# A simulation has threads only in floods and crowds.
race-simulated:
	@BRACKET_SEARCH=tenth $(SIMULATE) $(GO_TEST) -race $(call raced,$(SIMULATED_PACKAGES))
	@BRACKET_SEARCH=full $(SIMULATE) $(GO_TEST) -race ./internal/lab/sim/overload -run '^Test(SearchOfOverloads|PartitionsThatShareACoreWarmUp)$$'
	@BRACKET_SEARCH=tenth $(SIMULATE) $(GO_TEST) -race ./internal/lab/sim/chaos -run InCrowds

.PHONY: build
build:
	CGO_ENABLED=0 GOARCH=$(ARCH) go build -trimpath -ldflags '-X main.release=$(VERSION)' -o $(OUT)/bracket ./cmd/bracket

# Writes docs/commands.md, the index of the commands.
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

# These are run at named versions, which keeps their modules out of go.mod.
NFPM ?= go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2
CYCLONEDX ?= go run github.com/CycloneDX/cyclonedx-gomod/cmd/cyclonedx-gomod@v1.10.0
PYTHON ?= python3

# A release also needs umoci, and a Python with pip, setuptools and wheel. With KEY=cosign.key, cosign signs its checksums.
.PHONY: deb release
deb release:
	@OUT='$(OUT)' ARCH='$(ARCH)' VERSION='$(VERSION)' KEY='$(KEY)' \
		PYTHON='$(PYTHON)' NFPM='$(NFPM)' CYCLONEDX='$(CYCLONEDX)' packaging/build.sh $@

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
