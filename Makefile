PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
# Many tests start several peers, so there is one worker for every three cores.
TEST_WORKERS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 + 1 )))

.PHONY: run test test-adapters test-lowest lint benchmark

run: $(VENV)/.installed
	$(BIN)/hubfleet cluster up --peers 20 --rounds 10

test: $(VENV)/.installed-dev
	$(BIN)/pytest -n $(TEST_WORKERS) --dist worksteal

# Flower pins older versions of some dependencies, so the adapters get an environment of their own.
test-adapters:
	$(PYTHON) -m venv .venv-adapters
	.venv-adapters/bin/pip install --quiet --disable-pip-version-check --editable '.[dev]' torch==2.13.0 flwr==1.42.0
	.venv-adapters/bin/pytest -n $(TEST_WORKERS) tests/unit/training tests/tutorial

# Installs the lowest version of each dependency that pyproject.toml allows.
test-lowest:
	$(PYTHON) -m venv .venv-lowest
	.venv-lowest/bin/pip install --quiet --disable-pip-version-check --editable . hypothesis pytest pytest-xdist \
		$$(sed -n '/^dependencies/,/^]/s/ *"\(.*\)>=\(.*\)",/\1==\2/p' pyproject.toml)
	.venv-lowest/bin/pytest -n $(TEST_WORKERS) tests/api tests/unit/model tests/tutorial

lint: $(VENV)/.installed-dev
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
