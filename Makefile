PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
CORE_COUNT := $(shell nproc)
# Many tests start several peers, so there is one worker for every three cores.
TEST_WORKERS ?= $(shell echo $$(( ($(CORE_COUNT) + 2) / 3 + 1 )))
SIMULATION_WORKERS ?= $(CORE_COUNT)
# For test-adapters and test-lowest, which CI runs beside the suite.
ENVIRONMENT_WORKERS ?= $(shell echo $$(( $(CORE_COUNT) / 12 + 1 )))
# Workers take one test at a time, in the order of tests/conftest.py. The report has the format of tests/durations.txt.
PYTEST_OPTIONS := --dist load --maxschedchunk 1 --durations 0 --durations-min 30

# Without bytecode files, every process that a test starts compiles the package again.
unexport PYTHONDONTWRITEBYTECODE

# The two parts of the suite run side by side. A --jobs option on the command line takes precedence.
ifneq ($(filter test,$(MAKECMDGOALS)),)
MAKEFLAGS += --jobs=2 --keep-going --output-sync=target
$(info Each part prints its output when it ends, which takes several minutes.)
endif

.PHONY: run install-dev test test-real-time test-simulation test-adapters test-lowest lint benchmark

run: $(VENV)/.installed
	$(BIN)/hubfleet cluster up --peers 20 --rounds 10

install-dev: $(VENV)/.installed-dev

test: test-real-time test-simulation

test-real-time: install-dev
	$(BIN)/pytest -n $(TEST_WORKERS) $(PYTEST_OPTIONS) --ignore tests/simulation

# These tests use one thread and virtual time, so the lowest priority cannot change their results.
test-simulation: install-dev
	nice -n 19 $(BIN)/pytest -n $(SIMULATION_WORKERS) $(PYTEST_OPTIONS) tests/simulation

# Flower pins older versions of some dependencies, so the adapters get an environment of their own.
test-adapters:
	$(PYTHON) -m venv .venv-adapters
	.venv-adapters/bin/pip install --quiet --disable-pip-version-check --editable '.[dev]' torch==2.13.0 flwr==1.42.0
	.venv-adapters/bin/pytest -n $(ENVIRONMENT_WORKERS) $(PYTEST_OPTIONS) tests/unit/training tests/tutorial

# Installs the lowest version of each dependency that pyproject.toml allows.
test-lowest:
	$(PYTHON) -m venv .venv-lowest
	.venv-lowest/bin/pip install --quiet --disable-pip-version-check --editable . hypothesis pytest pytest-xdist \
		$$(sed -n '/^dependencies/,/^]/s/ *"\(.*\)>=\(.*\)",/\1==\2/p' pyproject.toml)
	.venv-lowest/bin/pytest -n $(ENVIRONMENT_WORKERS) $(PYTEST_OPTIONS) tests/api tests/unit/model tests/unit/codec tests/tutorial

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

benchmark: $(VENV)/.installed
	$(BIN)/python -m benchmarks.rounds

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("hubfleet needs Python 3.11 or later: set PYTHON")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/.installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@ $(VENV)/.installed
