# The stages of .ci/run. Each has one command, and make starts them in the order of `all`.

TOOLS := $(CURDIR)/target/ci-tools
PYTHON_TOOLS := $(CURDIR)/target/ci-python
export PATH := $(PATH):$(TOOLS)/bin:$(TOOLS)/node_modules/.bin
# Several Maven processes download into one repository.
export MAVEN_ARGS := --batch-mode --no-transfer-progress -Daether.syncContext.named.factory=file-lock \
    -Daether.syncContext.named.nameMapper=file-gav -Daether.syncContext.named.time=600 $(MAVEN_ARGS)

RUN = .ci/run-stage $@
CREATE_ENVIRONMENT := micromamba create --yes --quiet --override-channels --channel conda-forge --prefix
THREAD_COUNT := $(shell echo $$(($(CORE_COUNT) / 8 + 2)))
FORK_COUNT := $(shell echo $$((($(CORE_COUNT) + 15) / 16)))

# Two builds cannot share a directory. $(call ENTER_COPY,NAME) copies the checkout, and enters the copy.
ENTER_COPY = mkdir -p $(SCRATCH_DIRECTORY)/$1/target; \
    git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C $(SCRATCH_DIRECTORY)/$1; \
    echo "gitdir: $$(git rev-parse --absolute-git-dir)" >$(SCRATCH_DIRECTORY)/$1/.git; \
    ln -s $(CURDIR)/target/previous-release $(SCRATCH_DIRECTORY)/$1/target; \
    cd $(SCRATCH_DIRECTORY)/$1
# With the modules installed in a private repository, the tests of one need not wait for those of its dependencies.
PRIVATE_MAVEN := ./mvnw -Dquick -Dmaven.repo.local=$(SCRATCH_DIRECTORY)/repository -Dmaven.repo.local.tail=$(HOME)/.m2/repository
TEST_MODULE := cd $(SCRATCH_DIRECTORY)/slow; $(PRIVATE_MAVEN) surefire:test --projects

MODULES := $(patsubst %/src/test,%,$(wildcard */*/src/test))
LONGEST_MODULES := core/varve-server dev/varve-verify apps/varve-cli api/varve-sql dev/varve-tools dev/varve-bench examples/kafka
SLOW_STAGES := $(addprefix slow-tests-,$(notdir $(LONGEST_MODULES) $(filter-out $(LONGEST_MODULES),$(MODULES))))
MODEL_STAGES := $(patsubst dev/models/%.pml,model-%,$(wildcard dev/models/*.pml))

.PHONY: all tools python-tools previous-releases verify build rule-mutations python-checks python-tests release $(SLOW_STAGES) $(MODEL_STAGES)
all: tools build verify previous-releases python-tools release python-tests rule-mutations $(MODEL_STAGES) $(SLOW_STAGES) python-checks

tools:
	$(RUN) 'test -x $(TOOLS)/bin/garage || $(CREATE_ENVIRONMENT) $(TOOLS) ruff=0.16 mypy=2.3 jq minio-server garage=2.2; \
	    test -x $(TOOLS)/node_modules/.bin/azurite-blob || \
	    npm install --silent --no-audit --no-fund --ignore-scripts --prefix $(TOOLS) azurite@3.35.0'

# The two environments share a package cache.
python-tools: tools
	$(RUN) 'test -x $(PYTHON_TOOLS)/bin/pytest || $(CREATE_ENVIRONMENT) $(PYTHON_TOOLS) python=3.11 pip setuptools pytest=9 mypy=2.3 \
	    types-protobuf grpcio=1.71 grpcio-tools=1.71 protobuf=5.29 pyarrow=20 python-duckdb=1.5 python-xxhash pandas=3 polars=1 anyio=4'

previous-releases:
	$(RUN) 'for version in 0.1.0 0.2.0 0.3.0; do .ci/build-previous-release $$version; done'

# The README's command: the formatter, Error Prone, NullAway and the default tests. The profile adds the benchmark's peer drivers.
verify: tools
	$(RUN) './mvnw verify -Ppeers --threads $(THREAD_COUNT)'

build:
	$(RUN) '$(call ENTER_COPY,slow); $(PRIVATE_MAVEN) --threads $(THREAD_COUNT) -DskipTests install'

$(SLOW_STAGES): slow-tests-%: tools build
	$(RUN) '$(TEST_MODULE) $(filter %/$*,$(MODULES)) -Dgroups=slow -DexcludedGroups= -DforkCount=$(FORK_COUNT)'

slow-tests-varve-tools: previous-releases

# Breaks each safety rule in turn, and requires a check to notice.
rule-mutations: build
	$(RUN) '$(TEST_MODULE) dev/varve-verify -Dtest=RuleMutations -DtempDir=mutations \
	    -Djunit.jupiter.execution.parallel.config.fixed.parallelism=$(THREAD_COUNT) \
	    -Djunit.jupiter.execution.parallel.config.fixed.max-pool-size=$(THREAD_COUNT) -Dmaven.test.redirectTestOutputToFile=false'

$(MODEL_STAGES): model-%:
	$(RUN) 'dev/models/check-models dev/models/$*.pml'

python-checks: python-tools
	$(RUN) 'for directory in examples/python python; do \
	    $(TOOLS)/bin/ruff format --no-cache --check $$directory; $(TOOLS)/bin/ruff check --no-cache $$directory; done; \
	    $(TOOLS)/bin/mypy --strict --cache-dir=/dev/null examples/python; \
	    cd python; export PATH=$(PYTHON_TOOLS)/bin:$$PATH; ./generate-protocol --check; mypy --strict --cache-dir=/dev/null'

# These two use fixed ports, so another run on this machine must wait.
python-tests: python-tools
	$(RUN) 'cd python; flock --close /tmp/varve-ci-$@.lock $(PYTHON_TOOLS)/bin/pytest --quiet -p no:cacheprovider'

release: tools previous-releases
	$(RUN) '$(call ENTER_COPY,release); flock --close /tmp/varve-ci-$@.lock .ci/check-release'
