# The stages of .ci/run. Each has one command, and make starts them in the order of `all` or `quick`: the longest first.

TOOLS := $(CURDIR)/target/ci-tools
PYTHON_TOOLS := $(CURDIR)/target/ci-python
# The newest version for which conda-forge has all of the package's dependencies. DuckDB has no later build there.
NEWEST_PYTHON := 3.13
NEWEST_PYTHON_TOOLS := $(PYTHON_TOOLS)-$(NEWEST_PYTHON)
SPARK_TOOLS := $(CURDIR)/target/ci-spark
export SPARK_HOME := $(SPARK_TOOLS)/lib/python3.11/site-packages/pyspark
export PYSPARK_PYTHON := $(SPARK_TOOLS)/bin/python
# examples/trino/find-jdk looks here first, and then among the installed JDKs.
TRINO_TOOLS := $(CURDIR)/target/ci-jdk
export TRINO_JAVA_HOME ?= $(TRINO_TOOLS)/lib/jvm
export PATH := $(PATH):$(TOOLS)/bin:$(TOOLS)/node_modules/.bin
# Several Maven processes download into one repository.
export MAVEN_ARGS := --batch-mode --no-transfer-progress -Daether.syncContext.named.factory=file-lock \
    -Daether.syncContext.named.nameMapper=file-gav -Daether.syncContext.named.time=600 $(MAVEN_ARGS)

# The seconds that a stage needs on 32 cores of a slow host, beside the others. Its timeout is three times that. The default is a
# floor, because any stage may have to download its dependencies.
DEFAULT_SECONDS := 420
SECONDS_verify := 1500
SECONDS_cpu-bound-tests := 1500
SECONDS_release := 900
SECONDS_slow-tests-varve-sql := 600
SECONDS_slow-tests-varve-tools := 600
SECONDS_slow-tests-varve-cli := 600
SECONDS_rule-mutations := 600
SECONDS_python-tests := 900
SECONDS_newest-python-tests := 900
# A smaller machine gives each stage fewer threads. Set this variable on a busy one.
TIMEOUT_FACTOR ?= $(shell echo $$((3 * ((31 + $(CORE_COUNT)) / $(CORE_COUNT)))))

RUN = .ci/run-stage $@ $$(($(TIMEOUT_FACTOR) * $(or $(SECONDS_$@),$(DEFAULT_SECONDS))))
CREATE_ENVIRONMENT := micromamba create --yes --quiet --override-channels --channel conda-forge --prefix
THREAD_COUNT := $(shell echo $$(($(CORE_COUNT) / 8 + 2)))
FORK_COUNT := $(shell echo $$((($(CORE_COUNT) + 15) / 16)))
CPU_BOUND_THREAD_COUNT := $(shell echo $$(($(CORE_COUNT) / 2 + 1)))
PARALLELISM = $(foreach key,parallelism max-pool-size,-Djunit.jupiter.execution.parallel.config.fixed.$(key)=$1)
# Work that does not depend on real time yields its cores to the tests that do.
LOW_PRIORITY := renice --priority 19 --pid $$$$

# Two builds cannot share a directory. $(call ENTER_COPY,NAME) copies the checkout, and enters the copy.
ENTER_COPY = mkdir -p $(SCRATCH_DIRECTORY)/$1/target; \
    git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C $(SCRATCH_DIRECTORY)/$1; \
    echo "gitdir: $$(git rev-parse --absolute-git-dir)" >$(SCRATCH_DIRECTORY)/$1/.git; \
    ln -s $(CURDIR)/target/previous-release $(SCRATCH_DIRECTORY)/$1/target; \
    cd $(SCRATCH_DIRECTORY)/$1
# With the modules installed in a private repository, the tests of one need not wait for those of its dependencies.
PRIVATE_MAVEN := ./mvnw -Dquick -Dmaven.repo.local=$(SCRATCH_DIRECTORY)/repository -Dmaven.repo.local.tail=$(HOME)/.m2/repository
TEST_MODULE := cd $(SCRATCH_DIRECTORY)/slow; $(PRIVATE_MAVEN) surefire:test --projects

# The connectors are outside the default build, and each has one stage for its static checks and all of its tests.
CONNECTOR_STAGES := spark trino
MODULES := $(filter-out connectors/%,$(patsubst %/src/test,%,$(wildcard */*/src/test)))
LONGEST_MODULES := dev/varve-tools apps/varve-cli dev/varve-verify api/varve-sql core/varve-server core/varve-engine dev/varve-bench examples/kafka
MODULE_NAMES := $(notdir $(LONGEST_MODULES) $(filter-out $(LONGEST_MODULES),$(MODULES)))
DEFAULT_STAGES := $(addprefix tests-,$(MODULE_NAMES))
SLOW_STAGES := $(addprefix slow-tests-,$(MODULE_NAMES))
RELEASE_STAGES := $(addprefix previous-release-,0.5.0 0.4.0 0.3.0 0.2.0 0.1.0)
MODEL_STAGES := $(patsubst dev/models/%.pml,model-%,$(wildcard dev/models/*.pml))

QUICK_SETUP_STAGES := build tools python-tools
ALL_SETUP_STAGES := $(QUICK_SETUP_STAGES) newest-python-tools spark-tools trino-tools $(RELEASE_STAGES)
QUICK_STAGES := python-tests rule-mutations $(DEFAULT_STAGES) python-checks
ALL_STAGES := release cpu-bound-tests python-tests newest-python-tests $(CONNECTOR_STAGES) rule-mutations $(MODEL_STAGES) $(SLOW_STAGES) python-checks

.PHONY: all quick setup verify static-checks test-classes $(sort $(ALL_SETUP_STAGES) $(ALL_STAGES) $(QUICK_STAGES))
all: setup verify $(ALL_STAGES) test-classes
quick: setup static-checks $(QUICK_STAGES)

# make returns to a stage whose prerequisites were running only after it has started all later ones. So all become ready at once.
ifeq ($(MAKECMDGOALS),quick)
setup: $(QUICK_SETUP_STAGES)
$(QUICK_STAGES): | setup
else ifeq ($(filter-out all,$(MAKECMDGOALS)),)
setup: $(ALL_SETUP_STAGES)
$(ALL_STAGES): | setup
endif

tools:
	$(RUN) 'test -x $(TOOLS)/bin/garage || $(CREATE_ENVIRONMENT) $(TOOLS) ruff=0.16 mypy=2.3 jq minio-server garage=2.2; \
	    test -x $(TOOLS)/node_modules/.bin/azurite-blob || \
	    npm install --silent --no-audit --no-fund --ignore-scripts --prefix $(TOOLS) azurite@3.35.0'

# The environments share a package cache, so they are created in turn. This one has the oldest supported versions.
python-tools: tools
	$(RUN) 'test -x $(PYTHON_TOOLS)/bin/pytest || $(CREATE_ENVIRONMENT) $(PYTHON_TOOLS) python=3.11 pip setuptools pytest=9 mypy=2.3 \
	    types-protobuf grpcio=1.71 grpcio-tools=1.71 protobuf=5.29 pyarrow=20 python-duckdb=1.5 python-xxhash pandas=3 polars=1 anyio=4'

newest-python-tools: python-tools
	$(RUN) 'test -x $(NEWEST_PYTHON_TOOLS)/bin/pytest || $(CREATE_ENVIRONMENT) $(NEWEST_PYTHON_TOOLS) python=$(NEWEST_PYTHON) pip setuptools \
	    pytest=9 grpcio=1.78 protobuf=6 pyarrow=24 python-duckdb=1.5 python-xxhash pandas=3 polars=1 anyio=4'

spark-tools: newest-python-tools
	$(RUN) 'test -x $(SPARK_HOME)/bin/spark-submit || $(CREATE_ENVIRONMENT) $(SPARK_TOOLS) python=3.11 pyspark=4.1 mypy=2.3'

trino-tools:
	$(RUN) 'examples/trino/find-jdk || CONDA_PKGS_DIRS=$(SCRATCH_DIRECTORY)/jdk-packages $(CREATE_ENVIRONMENT) $(TRINO_TOOLS) openjdk=25'

# The archive of 0.5.0 has the Trino plugin, which needs its JDK.
previous-release-0.5.0: trino-tools
$(RELEASE_STAGES): previous-release-%:
	$(RUN) '.ci/build-previous-release $*'

# The README's command: the formatter, Error Prone, NullAway and the default tests. The profile adds the benchmark's peer drivers.
verify: tools
	$(RUN) './mvnw verify -Ppeers --threads $(THREAD_COUNT)'

# With the stages tests-MODULE, this does the work of `verify`, but no module's tests wait for those of another.
static-checks:
	$(RUN) './mvnw verify -Ppeers --threads $(THREAD_COUNT) -DskipTests'

build:
	$(RUN) '$(call ENTER_COPY,slow); $(PRIVATE_MAVEN) --threads $(THREAD_COUNT) -DskipTests install'

$(DEFAULT_STAGES): tests-%: tools build
	$(RUN) '$(TEST_MODULE) $(filter %/$*,$(MODULES)) -DtempDir=$@ -DforkCount=$(FORK_COUNT)'

$(SLOW_STAGES): slow-tests-%: tools build
	$(RUN) '$(TEST_MODULE) $(filter %/$*,$(MODULES)) -Dgroups=slow -DexcludedGroups=$(EXCLUDED_TAGS) -DforkCount=$(FORK_COUNT)'

slow-tests-varve-tools: $(RELEASE_STAGES)
slow-tests-varve-server: EXCLUDED_TAGS := cpu-bound

# These tests simulate load in virtual time. Each method and seed runs concurrently, because a class alone needs up to 11 minutes of CPU time.
cpu-bound-tests: build
	$(RUN) '$(LOW_PRIORITY); $(TEST_MODULE) core/varve-server -Dgroups=cpu-bound -DexcludedGroups= -DtempDir=$@ \
	    -Djunit.jupiter.execution.parallel.mode.default=concurrent $(call PARALLELISM,$(CPU_BOUND_THREAD_COUNT)) \
	    -Dtest.maxHeap=$$(($(CPU_BOUND_THREAD_COUNT) + 3))g'

test-classes: verify $(SLOW_STAGES) $(CONNECTOR_STAGES) cpu-bound-tests rule-mutations
	$(RUN) '.ci/check-test-classes $(patsubst %,target/ci-logs/%.log,$^)'

trino: trino-tools build
	$(RUN) 'cd $(SCRATCH_DIRECTORY)/slow; JAVA_HOME=$$(examples/trino/find-jdk) \
	    $(filter-out -Dquick,$(PRIVATE_MAVEN)) -Ptrino --projects connectors/trino verify'

# Breaks each safety rule in turn, and requires a check to notice.
rule-mutations: build
	$(RUN) '$(TEST_MODULE) dev/varve-verify -Dtest=RuleMutations -DtempDir=$@ \
	    $(call PARALLELISM,$(THREAD_COUNT)) -Dmaven.test.redirectTestOutputToFile=false'

$(MODEL_STAGES): DEFAULT_SECONDS := 900
$(MODEL_STAGES): model-%:
	$(RUN) '$(LOW_PRIORITY); dev/models/check-models dev/models/$*.pml'

python-checks: python-tools
	$(RUN) 'for directory in examples/python python; do \
	    $(TOOLS)/bin/ruff format --no-cache --check $$directory; $(TOOLS)/bin/ruff check --no-cache $$directory; done; \
	    $(TOOLS)/bin/mypy --strict --cache-dir=/dev/null examples/python; \
	    cd python; export PATH=$(PYTHON_TOOLS)/bin:$$PATH; ./generate-protocol --check; mypy --strict --cache-dir=/dev/null'

# These use fixed ports, so another run on this machine must wait.
python-tests: python-tools
	$(RUN) 'cd python; flock --close /tmp/varve-ci-$@.lock $(PYTHON_TOOLS)/bin/pytest --quiet -p no:cacheprovider'

newest-python-tests: newest-python-tools
	$(RUN) 'cd python; VARVE_TEST_BASE_PORT=11610 flock --close /tmp/varve-ci-$@.lock $(NEWEST_PYTHON_TOOLS)/bin/pytest --quiet -p no:cacheprovider'

spark: spark-tools build
	$(RUN) 'cd $(SCRATCH_DIRECTORY)/slow; for command in "format --check" check; do \
	    $(TOOLS)/bin/ruff $$command --no-cache --config examples/python/ruff.toml connectors/spark; done; \
	    $(SPARK_TOOLS)/bin/mypy --strict --cache-dir=/dev/null connectors/spark; \
	    $(filter-out -Dquick,$(PRIVATE_MAVEN)) -Pspark --projects connectors/spark verify'

release: tools spark-tools trino-tools $(firstword $(RELEASE_STAGES))
	$(RUN) '$(call ENTER_COPY,release); flock --close /tmp/varve-ci-$@.lock .ci/check-release'
