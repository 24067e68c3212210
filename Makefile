PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := flock .venv $(BIN)/pip install --quiet

.PHONY: setup demo browser network-tools fence-agents podman openmpi test-tools test test-slow durations lint format lock packed-release

TAP := src/hocket/gate/nccl/libnccl-profiler.so

# As pip does for a wheel. Under PYTHONDONTWRITEBYTECODE each command would else compile all that it imports.
setup: .venv/ready .venv/compiled $(TAP)
	@$(BIN)/python -m compileall -q src

$(TAP): $(wildcard $(dir $(TAP))*.[ch]) | .venv/ready
	-@$(BIN)/python -m hocket.gate.nccl.library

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
FRAMEWORKS := accelerate==1.16.0 datasets==5.3.0 lightning==2.6.6 peft==0.22.0 tensorboard==2.22.0 transformers==5.27.1

# Only the small build for processors will do: the usual one is several gigabytes.
.venv/torch: .venv/ready
	$(BIN)/pip show --quiet torch 2>/dev/null || $(PIP_INSTALL) 'torch==2.13.0+cpu' || \
		echo "pip has no CPU build of PyTorch, so its tests are skipped: see docs/pytorch.md"
	! $(BIN)/pip show --quiet torch 2>/dev/null || \
		{ $(PIP_INSTALL) --constraint requirements.lock $(FRAMEWORKS) && touch $@; }

.venv/submitit: .venv/ready
	$(PIP_INSTALL) --constraint requirements.lock $(SLURM_CLIENTS)
	touch $@

# $(call debian,PROGRAMS,PACKAGES,WHAT NEEDS THEM): as root, installs the packages if a program is missing.
debian = @( PATH="$$PATH:/usr/sbin:/sbin"; for program in $1; do command -v $$program || exit; done ) >/dev/null || \
	{ [ "$$(id -u)" = 0 ] && flock --close Makefile sh -c 'apt-get update -qq; apt-get install -qq --no-install-recommends $2' >/dev/null; } || \
	echo "For $3, run: sudo apt-get install $2" >&2

browser:
	$(call debian,chromium,chromium,the dashboard's tests)

network-tools:
	$(call debian,nft tc,iproute2 nftables,the lab's network)

fence-agents:
	$(call debian,fence_dummy,fence-agents,the test of a standard fence agent)

openmpi:
	$(call debian,mpirun.openmpi,openmpi-bin,the tests of mpirun)

podman:
	$(call debian,podman runc newuidmap busybox,podman runc uidmap busybox-static,the tests of --image)

# $(call unpack,PACKAGES): unpacks them in the folder $@.new, with all that they need and this machine lacks.
unpack = rm -rf $@.new && mkdir $@.new && cd $@.new && { apt-cache show slurmd || apt-get update -qq; } && \
	apt-get download -qq $$(apt-get install --simulate --reinstall --no-install-recommends $1 | awk '/^Inst/ {print $$2}') && \
	for package in *.deb; do dpkg --extract $$package . && rm $$package || exit; done

# Debian's installer would make these links.
link_daemons = for name in slurmctld slurmd slurmstepd; do [ -e usr/sbin/$$name ] || ln -s $$name-wlm usr/sbin/$$name; done

# Slurm's commands are compared with a real Slurm. It is only unpacked, so no sbatch gets on the PATH.
.venv/slurm: | .venv/ready
	@( $(call unpack,slurmctld slurmd slurm-client munge) && $(link_daemons) ) >/dev/null 2>&1 && mv $@.new $@ || \
		echo "apt-get has no Slurm, so the comparison with it is skipped"

.venv/slurmdbd: | .venv/slurm
	@( $(call unpack,slurmdbd mariadb-server-core) ) >/dev/null 2>&1 && mv $@.new $@ || \
		echo "apt-get has no database for Slurm, so the comparison of its commands is skipped"

# The newest Slurm that Debian has, in the release that it is preparing. It uses the older MariaDB,
# since that release's client library refuses every answer to slurmdbd.
.venv/newest-slurm: | .venv/ready
	@( rm -rf $@.new && tools/unpack_debian.sh forky $@.new slurmctld slurmd slurm-client munge slurmdbd && \
		cd $@.new && rm usr/lib/*/libmariadb.so.* && $(link_daemons) ) >/dev/null && mv $@.new $@ || \
		echo "apt-get has no newer Slurm, so the comparison with it is skipped"

# Only unpacked too, so that no service starts.
.venv/prometheus: | .venv/ready
	@( $(call unpack,prometheus) ) >/dev/null 2>&1 && mv $@.new $@ || \
		echo "apt-get has no Prometheus, so the test of the dashboard is skipped"

# Debian has no Apptainer, and conda-forge has.
.venv/apptainer: | .venv/ready
	@micromamba create --quiet --yes --prefix $(CURDIR)/$@ --channel conda-forge apptainer >/dev/null || \
		{ rm -rf $@; echo "micromamba could not install Apptainer, so its tests are skipped"; }

# conda-forge builds for an old glibc, so its Python lacks some of Linux's calls.
.venv/conda-python: | .venv/ready
	@micromamba create --quiet --yes --prefix $(CURDIR)/$@ --channel conda-forge python=3.14 pip >/dev/null && \
		$@/bin/pip install --quiet --constraint requirements.lock msgspec pyyaml click cryptography uvloop psutil || \
		{ rm -rf $@; echo "micromamba could not install a Python, so its tests are skipped"; }

test-tools: setup .venv/torch .venv/submitit .venv/slurm .venv/slurmdbd .venv/newest-slurm .venv/prometheus .venv/apptainer .venv/conda-python browser network-tools fence-agents podman openmpi

# Many tests start a cluster or a training framework, so there are three workers to four cores.
MARKS := not slow
PYTEST = $(BIN)/pytest --numprocesses $$((($$(nproc) * 3 + 3) / 4)) --dist loadgroup --no-loadscope-reorder \
	--durations 20 --junit-xml build/tests.xml

test: lint test-tools
	$(PYTEST) -m '$(MARKS)'

test-slow: test-tools
	$(PYTEST) -m slow

# After `make test MARKS=`, which runs every test: renews the list by which the longest start first.
durations:
	$(BIN)/python -m tests.scheduling build/tests.xml

lint: .venv/ready
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: setup
	$(BIN)/ruff format
	$(BIN)/ruff check --fix

# The state machines of earlier releases, by which their logs are read. It needs the repository's history.
packed-release: .venv/ready
	$(BIN)/python tools/pack_release.py

# Every Python gets the same versions, so that mypy sees the same types on each.
lock:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--fork-strategy fewest --extra dev --output-file requirements.lock pyproject.toml
