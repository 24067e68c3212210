"""Every option and input variable of Slurm's commands but `sbatch` and `srun`, up to 26.05.

Each is honoured, harmless or refused by name. A command's fields are listed in its own module, and
any other field is refused. `job_words.date` honours SLURM_TIME_FORMAT, and `main` SLURM_EXIT_ERROR.
`salloc` has the options of `sbatch`, and its variables with SALLOC_ for SBATCH_. `scontrol` takes
SLURM_CLUSTERS if that names this cluster.

These variables are harmless, since Hocket has one cluster, hides no pool, puts a job in only one,
and refuses what they would tune: SLURM_CONF, SLURM_CONF_OUT, SLURM_DEBUG_FLAGS, SLURM_BITSTR_LEN,
SLURM_TOPO_LEN, SLURM_EXIT_IMMEDIATE, SQUEUE_PRIORITY, SQUEUE_SIBLING, SCONTROL_FUTURE,
SCONTROL_SIBLING, and those that end in _ALL, _LOCAL or _FEDERATION. So are SALLOC_BELL,
SALLOC_NO_BELL, SCANCEL_VERBOSE, SCANCEL_CTLD, SCANCEL_HURRY and SLURM_YAML.
`json_form` honours SLURM_JSON.
"""

import os
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hocket.slurm.options import Options, Syntax, cannot_honour, option_of
from hocket.slurm.selection import FILTERS, check_cluster

_LAYOUTS = {"format", "Format", "brief", "long", "start", "summarize", "Node", "list-reasons"}
_RIVALS = _LAYOUTS, {"user", "me"}
_OFF = "", "f", "false"


class Table(NamedTuple):
    honoured: str  # this and the next two: as `Syntax` reads them
    harmless: str
    refused: str
    variables: Mapping[str, str]  # the option that each stands for
    repeatable: Sequence[str] = ()  # of any other option, the last counts
    synonyms: Mapping[str, str] = {}
    reads_empty_variables: bool = False  # as empty filters, which are refused

    @property
    def syntax(self) -> Syntax:
        forms = f"{self.honoured} {self.harmless} {self.refused}"
        return Syntax(forms, self.repeatable, self.synonyms)

    def parse(self, words: Sequence[str]) -> tuple[Options, list[str]]:
        """The options, which override the variables, and the other words."""
        given, others = (syntax := self.syntax).parse(words, mixed=True)
        refused = [option_of(form).name for form in self.refused.split()]
        options, sources = dict(given), {name: f"--{name}" for name in given}
        for variable, name in self.variables.items():
            rivals = next((names for names in _RIVALS if name in names), {name})
            if not rivals.isdisjoint(options) or (value := os.environ.get(variable)) is None:
                continue
            may_be_off = name in refused or name in ("batch", "full")
            if may_be_off and syntax.by_name[name].value == "none" and value.lower() in _OFF:
                continue
            if value or (self.reads_empty_variables and name not in refused):
                options[name], sources[name] = value, variable
        for source in filter(None, map(sources.get, refused)):
            raise cannot_honour(source)
        check_cluster(options)
        return options, others


SACCT = Table(
    honoured="j,jobs= u,user= name= r,partition= A,account= s,states= S,starttime= E,endtime= "
    "o,format= b,brief P,parsable2 p,parsable delimiter= n,noheader M,clusters= q,qos= "
    "D,duplicates json[=] noconvert",
    harmless="a,allusers X,allocations L,allclusters array expand-patterns",
    refused="x,associations= B,batch-script c,completion C,constraints= env-vars "
    "federation f,file= F,flags= g,gid= group= h,help e,helpformat local l,long i,nnodes= "
    "I,ncpus= N,nodelist= R,reason= K,timelimit-max= k,timelimit-min= T,truncate uid= "
    "units= usage use-local-uid v,verbose V,version W,wckeys= whole-hetjob[=] yaml",
    variables={"SACCT_FORMAT": "format"},
    repeatable=[*FILTERS, "format"],
    synonyms={"accounts": "account", "fields": "format", "state": "states"},
)
SQUEUE = Table(
    honoured="j,jobs[=] u,user= me n,name= p,partition= A,account= t,states= w,nodelist= "
    "o,format= O,Format= S,sort= h,noheader l,long r,array R,reservation= start q,qos= "
    "json[=] noconvert only-job-state",
    harmless="a,all local expand-patterns",
    refused="array-unique M,clusters= federation help hide i,iterate= L,licenses= P,priority "
    "notme running-over= running-under= sibling s,steps[=] usage v,verbose V,version yaml",
    variables={
        "SLURM_CLUSTERS": "clusters",
        "SQUEUE_ACCOUNT": "account",
        "SQUEUE_ARRAY": "array",
        "SQUEUE_FORMAT": "format",
        "SQUEUE_FORMAT2": "Format",
        "SQUEUE_LICENSES": "licenses",
        "SQUEUE_NAMES": "name",
        "SQUEUE_PARTITION": "partition",
        "SQUEUE_QOS": "qos",
        "SQUEUE_SORT": "sort",
        "SQUEUE_STATES": "states",
        "SQUEUE_USERS": "user",
    },
    repeatable=FILTERS,
    synonyms={
        "users": "user",
        "partitions": "partition",
        "accounts": "account",
        "nodes": "nodelist",
    },
)
SINFO = Table(
    honoured="p,partition= n,nodes= t,states= o,format= O,Format= h,noheader N,Node s,summarize "
    "l,long R,list-reasons r,responding d,dead json[=]",
    harmless="e,exact a,all local noconvert",
    refused="M,clusters= federation help hide i,iterate= T,reservation S,sort= usage "
    "F,future v,verbose V,version yaml",
    variables={
        "SINFO_FORMAT": "format",
        "SINFO_PARTITION": "partition",
        "SINFO_SORT": "sort",
        "SLURM_CLUSTERS": "clusters",
    },
    repeatable=["partition", "nodes", "states"],
)
SCANCEL = Table(
    honoured="me u,user= n,name= p,partition= A,account= t,states= M,clusters= Q,quiet q,qos= "
    "s,signal= b,batch f,full",
    harmless="v,verbose",
    refused="c,cron ctld help H,hurry i,interactive w,nodelist= R,reservation= "
    "admin-comment= sibling= usage V,version wckey=",
    variables={
        "SCANCEL_ACCOUNT": "account",
        "SCANCEL_BATCH": "batch",
        "SCANCEL_CRON": "cron",
        "SCANCEL_FULL": "full",
        "SCANCEL_INTERACTIVE": "interactive",
        "SCANCEL_NAME": "name",
        "SCANCEL_PARTITION": "partition",
        "SCANCEL_QOS": "qos",
        "SCANCEL_STATE": "states",
        "SCANCEL_USER": "user",
        "SCANCEL_WCKEY": "wckey",
        "SLURM_CLUSTERS": "clusters",
    },
    synonyms={"jobname": "name", "state": "states"},
    reads_empty_variables=True,
)
SCONTROL = Table(
    honoured="o,oneliner Q,quiet json[=]",
    harmless="d,details a,all v,verbose",
    refused="M,clusters= federation F,future h,help hide local sibling u,uid= V,version yaml[=]",
    variables={},
)
REFUSED_BY_SALLOC = "SALLOC_IMMEDIATE", "SALLOC_KILL_CMD", "SLURM_CLUSTERS"
