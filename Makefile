PYTHON ?= python3
BIN := .venv/bin

.PHONY: setup demo browser network-tools fence-agents podman test-tools test test-slow lint format lock stored-backup

setup: .venv/ready .venv/compiled

.venv/ready: pyproject.toml requirements.lock
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "Hocket needs Python 3.11 or later. Name one, as in: make PYTHON=python3.11"; exit 1; }
	@echo "Installing Hocket and what it needs into .venv. The first time, this takes a minute."
	@$(PYTHON) -m venv .venv
	@$(BIN)/pip install --quiet --requirement requirements.lock
	@$(BIN)/pip install --quiet --no-deps --editable .
	@$(BIN)/python -m hocket.store.programs
	@touch $@

.venv/compiled: .venv/ready $(shell grep -rl --include='*.py' 'planner.compiled\|numba' src/hocket/planner)
	@echo "Compiling the planner's inner loops. This takes about a minute."
	@$(BIN)/python -m hocket.planner.warm
	@touch $@

demo: setup network-tools
	$(BIN)/hocket demo

SLURM_CLIENTS := submitit==1.5.4 hydra-core==1.3.8 hydra-submitit-launcher==1.2.0
FRAMEWORKS := accelerate==1.16.0 lightning==2.6.6 transformers==5.27.1

# Only the small build for processors will do: the usual one is several gigabytes.
.venv/torch: .venv/ready
	$(BIN)/pip show --quiet torch 2>/dev/null || $(BIN)/pip install --quiet 'torch==2.13.0+cpu' || \
		echo "pip has no CPU build of PyTorch, so its tests are skipped: see docs/pytorch.md"
	! $(BIN)/pip show --quiet torch 2>/dev/null || \
		{ $(BIN)/pip install --quiet --constraint requirements.lock $(FRAMEWORKS) && touch $@; }

.venv/submitit: .venv/ready
	$(BIN)/pip install --quiet --constraint requirements.lock $(SLURM_CLIENTS)
	touch $@

# The dashboard's tests drive Chromium, and are skipped without it.
browser:
	@command -v chromium >/dev/null || { \
		[ "$$(id -u)" = 0 ] && { apt-get update -qq; apt-get install -qq --no-install-recommends chromium; } >/dev/null; \
	} || echo "There is no Chromium, so the dashboard's tests are skipped: sudo apt-get install chromium"

# The lab's network needs iproute2, and steering needs nftables. Their tests are skipped without.
network-tools:
	@PATH="$$PATH:/usr/sbin:/sbin" sh -c 'command -v nft && command -v tc' >/dev/null || { \
		[ "$$(id -u)" = 0 ] && { apt-get update -qq; apt-get install -qq --no-install-recommends iproute2 nftables; } >/dev/null; \
	} || echo "The lab's network needs more: sudo apt-get install iproute2 nftables" >&2

# One test drives a standard fence agent, and is skipped without it.
fence-agents:
	@[ -x /usr/sbin/fence_dummy ] || { \
		[ "$$(id -u)" = 0 ] && { apt-get update -qq; apt-get install -qq --no-install-recommends fence-agents; } >/dev/null; \
	} || echo "There is no fence_dummy, so its test is skipped: sudo apt-get install fence-agents"

# The tests of --image need root, and are skipped without these.
CONTAINER_PACKAGES := podman runc uidmap busybox-static
podman:
	@{ command -v podman && command -v runc && command -v newuidmap && command -v busybox; } >/dev/null || { \
		[ "$$(id -u)" = 0 ] && { apt-get update -qq; apt-get install -qq --no-install-recommends $(CONTAINER_PACKAGES); } >/dev/null; \
	} || echo "There is no Podman, so the tests of --image are skipped: sudo apt-get install $(CONTAINER_PACKAGES)"

# Slurm's options are compared with a real Slurm. It is only unpacked, so no sbatch gets on the PATH.
SLURM_PACKAGES := slurmctld slurmd slurm-client munge
.venv/slurm: | .venv/ready
	@( rm -rf $@.new && mkdir $@.new && cd $@.new && \
		{ apt-cache show slurmd || apt-get update -qq; } && \
		apt-get download -qq $$(apt-get install --simulate --reinstall --no-install-recommends $(SLURM_PACKAGES) | awk '/^Inst/ {print $$2}') && \
		for package in *.deb; do dpkg --extract $$package . && rm $$package || exit; done && \
		for name in slurmctld slurmd slurmstepd; do [ -e usr/sbin/$$name ] || ln -s $$name-wlm usr/sbin/$$name; done \
	) >/dev/null 2>&1 && mv $@.new $@ || echo "apt-get has no Slurm, so the comparison with it is skipped"

test-tools: setup .venv/torch .venv/submitit .venv/slurm browser network-tools fence-agents podman

test: lint test-tools
	$(BIN)/pytest -m 'not slow' --numprocesses $$(($$(nproc) + 1)) --maxprocesses 8 --dist loadfile

# Each of these starts a cluster or a training framework, so it gets two cores.
test-slow: test-tools
	$(BIN)/pytest -m slow --numprocesses $$((($$(nproc) + 1) / 2)) --maxprocesses 8

lint: setup
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: setup
	$(BIN)/ruff format
	$(BIN)/ruff check --fix

# Every Python gets the same versions, so that mypy sees the same types on each.
# The backup that the tests must be able to restore. Never for a format that has been released.
stored-backup: .venv/ready
	$(BIN)/python -m tests.scheduler.stored_backup

lock:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--fork-strategy fewest --extra dev --output-file requirements.lock pyproject.toml
