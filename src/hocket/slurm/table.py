"""Every option and input variable of Slurm's `sbatch` and `srun`, and what Hocket does with it.

The list is that of Slurm 22.05 and 26.05, of its development branch for 27.05, and of the Pyxis
plugin. `--after-save` and `--no-tap` are Hocket's own.
"""

from typing import Literal, NamedTuple


class Treatment(NamedTuple):
    """An option is harmless if ignoring it changes nothing that the job computes."""

    kind: Literal["honoured", "harmless", "refused"]
    note: str = ""  # is told to the user
    values: str = ".*"  # a regular expression; any other value is refused
    needs: str = ""  # another option, without which it is refused


class Row(NamedTuple):
    form: str  # as `options.Syntax` reads it
    sbatch: Treatment | None  # none: that command has no such option
    srun: Treatment | None
    variables: str = ""  # sbatch reads the SBATCH_ ones, and srun the others; the last counts


READ_BY_BOTH = "SLURM_CLUSTERS", "SLURM_HINT", "PYXIS_"
SYNONYMS = {
    "cluster": "clusters",
    "cpu_bind": "cpu-bind",
    "ntasks-per-tres": "ntasks-per-gpu",
    "pack-group": "het-group",
    "tasks-per-node": "ntasks-per-node",
}


def _only(values: str) -> Treatment:
    return Treatment("honoured", values=values)


def _noted(note: str) -> Treatment:
    return Treatment("harmless", note)


def _refused(note: str) -> Treatment:
    return Treatment("refused", note)


def _pyxis(form: str, both: Treatment) -> Row:
    variable = "PYXIS_" + form.rstrip("=").upper().replace("-", "_")
    return Row(form, both, both, "" if form.startswith("no-") else variable)


HONOURED, HARMLESS, REFUSED = Treatment("honoured"), Treatment("harmless"), Treatment("refused")
OF_THE_JOB = HARMLESS  # inside a job, Slurm's srun ignores it too

_ALONE = _refused("give it alone")
_DISTRIBUTION = r"(block|cyclic|\*{})(:(block|f?cyclic|\*)){{0,2}}(,NoPack)?|plane(=[1-9][0-9]*)?"
_GPU_LIST = r"({0})(\*[1-9][0-9]{{0,3}})?(,({0})(\*[1-9][0-9]{{0,3}})?)*"
_GPU_BIND = _only(
    r"verbose|(verbose,)?(closest|none|(single|per_task):[1-9][0-9]{0,3}"
    rf"|map_gpu:{_GPU_LIST.format('[0-9]{1,4}')}"
    rf"|mask_gpu:{_GPU_LIST.format('(0x)?[0-9a-f]{1,16}')})"
)
_MAIL = _noted("Hocket sends no mail")
_NOT_A_TASK = _only(r"(?![0-9]+$).*")
_PER_SOCKET = Treatment("harmless", needs="ntasks-per-node")
_SOCKETS = _noted("Hocket does not choose servers by their processors")

TABLE = (
    # Nodes, tasks, processors and memory
    Row("N,nodes=", HONOURED, HONOURED, "SLURM_JOB_NUM_NODES"),
    Row("n,ntasks=", HONOURED, HONOURED, "SLURM_NPROCS SLURM_NTASKS"),
    Row("ntasks-per-node=", HONOURED, HONOURED, "SLURM_NTASKS_PER_NODE"),
    Row("ntasks-per-gpu=", HONOURED, HONOURED, "SLURM_NTASKS_PER_TRES SLURM_NTASKS_PER_GPU"),
    Row("ntasks-per-core=", HARMLESS, HARMLESS, "SLURM_NTASKS_PER_CORE"),
    Row("ntasks-per-socket=", _PER_SOCKET, OF_THE_JOB, "SLURM_NTASKS_PER_SOCKET"),
    Row("c,cpus-per-task=", HONOURED, HONOURED, "SLURM_CPUS_PER_TASK SRUN_CPUS_PER_TASK"),
    Row("cpus-per-gpu=", HONOURED, HARMLESS, "SBATCH_CPUS_PER_GPU SLURM_CPUS_PER_GPU"),
    Row("mincpus=", HONOURED, OF_THE_JOB),
    Row("mem=", HONOURED, HARMLESS, "SBATCH_MEM_PER_NODE SLURM_MEM_PER_NODE"),
    Row("mem-per-cpu=", HONOURED, HARMLESS, "SBATCH_MEM_PER_CPU SLURM_MEM_PER_CPU"),
    Row("mem-per-gpu=", HONOURED, HARMLESS, "SBATCH_MEM_PER_GPU SLURM_MEM_PER_GPU"),
    Row("mem-update=", REFUSED, REFUSED),
    Row("max-pids=", REFUSED, REFUSED),
    Row("oom-kill-step[=]", _only("0"), _only("0"), "SLURM_OOMKILLSTEP SLURM_OOM_KILL_STEP"),
    Row("exclusive[=]", _only("|exclusive"), HONOURED, "SBATCH_EXCLUSIVE SLURM_EXCLUSIVE"),
    Row("O,overcommit", HONOURED, HARMLESS, "SBATCH_OVERCOMMIT SLURM_OVERCOMMIT"),
    Row("s,oversubscribe", HARMLESS, HARMLESS),
    Row("exact", None, HONOURED, "SLURM_EXACT"),
    Row("overlap[=]", None, HONOURED, "SLURM_OVERLAP"),
    Row("whole", None, HARMLESS),
    Row("S,core-spec=", _only("0"), OF_THE_JOB, "SBATCH_CORE_SPEC SLURM_CORE_SPEC"),
    Row("thread-spec=", _only("0"), OF_THE_JOB, "SBATCH_THREAD_SPEC SLURM_THREAD_SPEC"),
    Row("tmp=", _noted("Hocket does not count disk space"), OF_THE_JOB),
    Row("L,licenses=", REFUSED, OF_THE_JOB),
    Row("resources=", REFUSED, REFUSED),
    Row("tres-per-task=", REFUSED, REFUSED, "SBATCH_TRES_PER_TASK SLURM_TRES_PER_TASK"),
    # GPUs
    Row("gres=", HONOURED, HONOURED, "SBATCH_GRES SLURM_GRES SLURM_STEP_GRES"),
    Row("G,gpus=", HONOURED, HONOURED, "SBATCH_GPUS SLURM_GPUS"),
    Row("gpus-per-node=", HONOURED, HONOURED, "SBATCH_GPUS_PER_NODE SLURM_GPUS_PER_NODE"),
    Row("gpus-per-task=", HONOURED, HONOURED, "SBATCH_GPUS_PER_TASK SLURM_GPUS_PER_TASK"),
    Row("gpus-per-socket=", REFUSED, REFUSED, "SBATCH_GPUS_PER_SOCKET SLURM_GPUS_PER_SOCKET"),
    Row("gpu-bind=", _GPU_BIND, _GPU_BIND, "SBATCH_GPU_BIND SLURM_GPU_BIND"),
    Row("tres-bind=", REFUSED, REFUSED, "SBATCH_TRES_BIND SLURM_TRES_BIND"),
    Row("accel-bind=", None, HARMLESS),
    Row("gres-flags=", HARMLESS, HARMLESS, "SBATCH_GRES_FLAGS SLURM_GRES_FLAGS"),
    Row("gpu-freq=", REFUSED, REFUSED, "SBATCH_GPU_FREQ SLURM_GPU_FREQ"),
    # Binding: tasks share their job's cores and memory
    Row("hint=", HARMLESS, HARMLESS, "SLURM_HINT SBATCH_HINT"),
    Row("cpu-bind=", None, HARMLESS, "SLURM_CPU_BIND"),
    Row("mem-bind=", HARMLESS, HARMLESS, "SBATCH_MEM_BIND SLURM_MEM_BIND"),
    Row("threads-per-core=", HARMLESS, HARMLESS, "SBATCH_THREADS_PER_CORE SLURM_THREADS_PER_CORE"),
    Row("cores-per-socket=", _SOCKETS, OF_THE_JOB, "SLURM_NCORES_PER_SOCKET"),
    Row("sockets-per-node=", _SOCKETS, OF_THE_JOB, "SLURM_NSOCKETS_PER_NODE"),
    Row("B,extra-node-info=", _SOCKETS, OF_THE_JOB),
    Row("cpu-freq=", REFUSED, REFUSED, "SBATCH_CPU_FREQ_REQ SLURM_CPU_FREQ_REQ"),
    # Which servers
    Row("p,partition=", HONOURED, OF_THE_JOB, "SBATCH_PARTITION SLURM_PARTITION"),
    Row("C,constraint=", HONOURED, OF_THE_JOB, "SBATCH_CONSTRAINT SLURM_CONSTRAINT"),
    Row("prefer=", HARMLESS, OF_THE_JOB),
    Row("batch=", REFUSED, None, "SBATCH_BATCH"),
    Row("x,exclude=", HONOURED, HONOURED),
    Row("w,nodelist=", REFUSED, HONOURED),
    Row("F,nodefile=", REFUSED, HONOURED),
    Row("r,relative=", None, HONOURED),
    Row(
        "m,distribution=",
        _only(_DISTRIBUTION.format("")),
        _only(_DISTRIBUTION.format("|arbitrary")),  # with SLURM_HOSTFILE and SLURM_DIST_PLANESIZE
        "SBATCH_DISTRIBUTION SLURM_DISTRIBUTION",
    ),
    Row("layout=", REFUSED, REFUSED),
    Row("contiguous", HARMLESS, OF_THE_JOB),
    Row(
        "switches=",
        HARMLESS,
        OF_THE_JOB,
        "SBATCH_WAIT4SWITCH SBATCH_REQ_SWITCH SLURM_WAIT4SWITCH SLURM_REQ_SWITCH",
    ),
    Row("network=", HARMLESS, HARMLESS, "SBATCH_NETWORK SLURM_NETWORK"),
    Row("use-min-nodes", HONOURED, OF_THE_JOB, "SBATCH_USE_MIN_NODES SLURM_USE_MIN_NODES"),
    Row("spread-job", REFUSED, OF_THE_JOB, "SBATCH_SPREAD_JOB SLURM_SPREAD_JOB"),
    Row("segment=", HONOURED, OF_THE_JOB, "SBATCH_SEGMENT_SIZE SRUN_SEGMENT_SIZE"),
    Row("spread-segments", REFUSED, REFUSED, "SBATCH_SPREAD_SEGMENTS SLURM_SPREAD_SEGMENTS"),
    Row(
        "consolidate-segments",
        REFUSED,
        REFUSED,
        "SBATCH_CONSOLIDATE_SEGMENTS SLURM_CONSOLIDATE_SEGMENTS",
    ),
    Row("M,clusters=", REFUSED, REFUSED, "SBATCH_CLUSTERS SLURM_CLUSTERS"),
    Row(
        "cluster-constraint=",
        REFUSED,
        OF_THE_JOB,
        "SBATCH_CLUSTER_CONSTRAINT SLURM_CLUSTER_CONSTRAINT",
    ),
    Row("reboot", REFUSED, OF_THE_JOB),
    Row("delay-boot=", HARMLESS, OF_THE_JOB, "SBATCH_DELAY_BOOT SLURM_DELAY_BOOT"),
    Row("wait-all-nodes=", HARMLESS, None, "SBATCH_WAIT_ALL_NODES"),
    Row("power=", REFUSED, OF_THE_JOB, "SBATCH_POWER SLURM_POWER"),
    # The queue
    Row("A,account=", HONOURED, OF_THE_JOB, "SBATCH_ACCOUNT SLURM_ACCOUNT"),
    Row("q,qos=", HONOURED, OF_THE_JOB, "SBATCH_QOS SLURM_QOS"),
    Row("reservation=", HONOURED, OF_THE_JOB, "SBATCH_RESERVATION SLURM_RESERVATION"),
    Row("priority=", HONOURED, OF_THE_JOB),
    Row("nice[=]", HONOURED, OF_THE_JOB),
    Row("H,hold", HONOURED, OF_THE_JOB),
    Row("a,array=", HONOURED, None, "SBATCH_ARRAY_INX"),
    Row("d,dependency=", HONOURED, OF_THE_JOB, "SLURM_DEPENDENCY"),
    Row("kill-on-invalid-dep=", HARMLESS, None),
    Row("b,begin=", _only("now"), OF_THE_JOB),
    Row("deadline=", REFUSED, OF_THE_JOB),
    Row("I,immediate[=]", None, REFUSED, "SLURM_IMMEDIATE"),
    Row("step-dependency=", None, REFUSED),
    Row("async", None, REFUSED),
    Row("test-only", REFUSED, REFUSED),
    # Time limits, signals and failures
    Row("t,time=", HONOURED, HONOURED, "SBATCH_TIMELIMIT SLURM_TIMELIMIT"),
    Row("time-min=", HARMLESS, OF_THE_JOB),
    Row("signal=", HONOURED, OF_THE_JOB, "SBATCH_SIGNAL SLURM_SIGNAL"),
    Row("after-save=", HONOURED, None, "SBATCH_AFTER_SAVE"),
    Row("no-tap", HONOURED, None, "SBATCH_NO_TAP"),
    Row("requeue[=]", _only(""), None, "SBATCH_REQUEUE"),
    Row("no-requeue", HONOURED, None, "SBATCH_NO_REQUEUE"),
    Row(
        "k,no-kill[=]",
        HONOURED,
        HONOURED,
        "SBATCH_NO_KILL SLURM_NO_KILL",
    ),
    Row("K,kill-on-bad-exit[=]", None, _only("[0-9]*"), "SLURM_KILL_BAD_EXIT"),
    Row("W,wait=", None, HONOURED, "SLURM_WAIT"),
    Row("wait-for-children", None, REFUSED),
    Row("ignore-signals=", None, REFUSED),
    Row("X,disable-status", None, HARMLESS, "SLURM_DISABLE_STATUS"),
    Row("quit-on-interrupt", None, HARMLESS),
    # Input, output and environment
    Row("o,output=", HONOURED, _NOT_A_TASK, "SBATCH_OUTPUT SLURM_STDOUTMODE SRUN_OUTPUT"),
    Row("e,error=", HONOURED, _NOT_A_TASK, "SBATCH_ERROR SLURM_STDERRMODE SRUN_ERROR"),
    Row(
        "i,input=",
        _only("none|/dev/null"),
        _only("all|none|/dev/null"),
        "SBATCH_INPUT SLURM_STDINMODE SRUN_INPUT",
    ),
    Row("open-mode=", _only("[at].*"), _only("[at].*"), "SBATCH_OPEN_MODE SLURM_OPEN_MODE"),
    Row("l,label", None, HONOURED, "SLURM_LABELIO"),
    Row("u,unbuffered", None, HONOURED, "SLURM_UNBUFFEREDIO"),
    Row("relay-io=", REFUSED, REFUSED, "SBATCH_RELAY_IO SLURM_RELAY_IO"),
    Row("pty[=]", None, _refused("use `hocket shell` or `hocket exec`")),
    Row("interactive", None, REFUSED),
    Row("x11[=]", None, REFUSED),
    Row("D,chdir=", HONOURED, HONOURED, "SLURM_REMOTE_CWD SLURM_WORKING_DIR"),
    Row("export=", HONOURED, HONOURED, "SBATCH_EXPORT SLURM_EXPORT_ENV SRUN_EXPORT_ENV"),
    Row("export-file=", REFUSED, None),
    Row("get-user-env[=]", _noted("Hocket runs no login shell"), None, "SBATCH_GET_USER_ENV"),
    Row("propagate[=]", _noted("a script has its server's ulimits"), HONOURED),
    Row("E,preserve-env", None, HONOURED),
    Row("uid=", REFUSED, REFUSED),
    Row("gid=", REFUSED, REFUSED),
    Row("user=", REFUSED, None),
    Row("context=", REFUSED, REFUSED),
    Row("mcs-label=", REFUSED, OF_THE_JOB),
    Row("bb=", REFUSED, OF_THE_JOB, "SBATCH_BURST_BUFFER SLURM_BURST_BUFFER"),
    Row("bbf=", REFUSED, OF_THE_JOB),
    # What is started, and how
    Row("wrap=", HONOURED, None),
    Row("ignore-pbs", HONOURED, None, "SBATCH_IGNORE_PBS"),
    Row("external", REFUSED, None),
    Row("jobid=", None, HONOURED, "SLURM_JOB_ID"),
    Row("mpi=", None, _only("none|pmix(_v[3-9])?"), "SLURM_MPI_TYPE"),
    Row("resv-ports[=]", REFUSED, REFUSED, "SLURM_RESV_PORTS"),
    Row("external-launcher[=]", None, HARMLESS, "SLURM_EXTERNAL_LAUNCHER"),
    Row("multi-prog", None, REFUSED, "SLURM_SRUN_MULTI"),
    Row("het-group=", None, HONOURED),
    Row("prolog=", None, _only("none"), "SLURM_PROLOG"),
    Row("epilog=", None, _only("none"), "SLURM_EPILOG"),
    Row("task-prolog=", None, REFUSED, "SLURM_TASK_PROLOG"),
    Row("task-epilog=", None, REFUSED, "SLURM_TASK_EPILOG"),
    Row("bcast[=]", None, REFUSED, "SLURM_BCAST"),
    Row("bcast-exclude=", None, HARMLESS, "SLURM_BCAST_EXCLUDE"),
    Row("compress[=]", None, HARMLESS, "SLURM_COMPRESS"),
    Row("send-libs[=]", None, HARMLESS, "SLURM_SEND_LIBS"),
    Row("Z,no-allocate", None, REFUSED),
    Row("debugger-test", None, REFUSED),
    Row("stepmgr", HARMLESS, HARMLESS),
    Row("T,threads=", None, HARMLESS, "SLURM_THREADS"),
    Row("treewidth=", None, HARMLESS),
    Row("msg-timeout=", None, HARMLESS),
    # Containers
    Row("container=", REFUSED, REFUSED, "SBATCH_CONTAINER SRUN_CONTAINER"),
    Row("container-id=", REFUSED, REFUSED, "SBATCH_CONTAINER_ID SRUN_CONTAINER_ID"),
    Row("container-type=", REFUSED, REFUSED, "SBATCH_CONTAINER_TYPE SRUN_CONTAINER_TYPE"),
    Row("runtime=", REFUSED, REFUSED, "SBATCH_RUNTIME SRUN_RUNTIME"),
    _pyxis("container-image=", HONOURED),
    _pyxis("container-mounts=", HONOURED),
    _pyxis("container-workdir=", HONOURED),
    _pyxis("container-name=", HONOURED),
    _pyxis("container-save=", _refused("build the image beforehand")),
    _pyxis("container-env=", HONOURED),
    _pyxis("container-mount-home", HONOURED),
    _pyxis("no-container-mount-home", HONOURED),
    _pyxis("container-remap-root", HONOURED),
    _pyxis("no-container-remap-root", HONOURED),
    _pyxis("container-entrypoint", _refused("put the entry point before the command")),
    _pyxis("no-container-entrypoint", HARMLESS),
    _pyxis("container-entrypoint-log", HARMLESS),
    _pyxis("container-writable", HONOURED),
    _pyxis("container-readonly", HONOURED),
    # Labels, and the command's own answers
    Row("J,job-name=", HONOURED, HONOURED, "SBATCH_JOB_NAME SLURM_JOB_NAME"),
    Row("comment=", HARMLESS, HARMLESS),
    Row("extra=", HARMLESS, HARMLESS),
    Row("kv=", REFUSED, REFUSED),
    Row("wckey=", HARMLESS, HARMLESS, "SBATCH_WCKEY SLURM_WCKEY"),
    Row("mail-type=", _MAIL, OF_THE_JOB),
    Row("mail-user=", _MAIL, OF_THE_JOB),
    Row("profile=", _noted("Hocket records no profile"), HARMLESS, "SBATCH_PROFILE SLURM_PROFILE"),
    Row("acctg-freq=", HARMLESS, HARMLESS, "SBATCH_ACCTG_FREQ SLURM_ACCTG_FREQ"),
    Row("W,wait", HONOURED, None, "SBATCH_WAIT"),
    Row("parsable", HONOURED, HARMLESS),
    Row("Q,quiet", HONOURED, HARMLESS),
    Row("v,verbose", HARMLESS, HARMLESS, "SBATCH_DEBUG SLURM_DEBUG"),
    Row("slurmd-debug=", None, HARMLESS, "SLURMD_DEBUG"),
    Row("h,help", _ALONE, _ALONE),
    Row("usage", _ALONE, _ALONE),
    Row("V,version", _ALONE, _ALONE),
    Row("autocomplete=", REFUSED, REFUSED),
)
