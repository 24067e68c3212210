"""Every option and input variable of `sacct`, `squeue` and `sinfo` in Slurm 22.05.

Each is honoured, harmless or refused by name. A command's fields are listed in its own module, and
any other field is refused. `job_words.date` honours SLURM_TIME_FORMAT for all of them.

These variables are harmless, since Hocket has one cluster, hides no pool and puts a job in only
one: SLURM_CONF, SLURM_DEBUG_FLAGS, SLURM_BITSTR_LEN, SQUEUE_PRIORITY, SQUEUE_SIBLING, and those
that end in _ALL, _LOCAL or _FEDERATION.
"""

import os
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hocket.slurm.options import Options, Syntax, cannot_honour, option_of
from hocket.slurm.selection import FILTERS, check_cluster

_LAYOUTS = {"format", "Format", "brief", "long", "start", "summarize", "Node", "list-reasons"}
_RIVALS = _LAYOUTS, {"user", "me"}


class Listing(NamedTuple):
    honoured: str  # this and the next two: as `Syntax` reads them
    harmless: str
    refused: str
    variables: Mapping[str, str]  # the option that each stands for
    repeatable: Sequence[str]
    synonyms: Mapping[str, str]

    def parse(self, words: Sequence[str]) -> tuple[Options, list[str]]:
        """The options, which override the variables, and the other words."""
        forms = f"{self.honoured} {self.harmless} {self.refused}"
        given, others = Syntax(forms, self.repeatable, self.synonyms).parse(words, mixed=True)
        options, sources = dict(given), {name: f"--{name}" for name in given}
        for variable, name in self.variables.items():
            rivals = next((names for names in _RIVALS if name in names), {name})
            if rivals.isdisjoint(options) and (value := os.environ.get(variable)):
                options[name], sources[name] = value, variable
        for form in self.refused.split():
            if source := sources.get(option_of(form).name):
                raise cannot_honour(source)
        check_cluster(options)
        return options, others


SACCT = Listing(
    honoured="j,jobs= u,user= name= r,partition= A,account= s,states= S,starttime= E,endtime= "
    "o,format= b,brief P,parsable2 p,parsable delimiter= n,noheader M,clusters=",
    harmless="a,allusers X,allocations L,allclusters noconvert",
    refused="x,associations= B,batch-script c,completion C,constraints= D,duplicates env-vars "
    "federation f,file= F,flags= g,gid= group= h,help e,helpformat json local l,long i,nnodes= "
    "I,ncpus= N,nodelist= q,qos= R,reason= K,timelimit-max= k,timelimit-min= T,truncate uid= "
    "units= usage use-local-uid v,verbose V,version W,wckeys= whole-hetjob[=] yaml",
    variables={"SACCT_FORMAT": "format"},
    repeatable=[*FILTERS, "format"],
    synonyms={"accounts": "account", "fields": "format", "state": "states"},
)
SQUEUE = Listing(
    honoured="j,jobs[=] u,user= me n,name= p,partition= A,account= t,states= w,nodelist= "
    "o,format= O,Format= S,sort= h,noheader l,long r,array R,reservation= start",
    harmless="a,all local noconvert",
    refused="array-unique M,clusters= federation help hide i,iterate= json L,licenses= P,priority "
    "q,qos= sibling s,steps[=] usage v,verbose V,version yaml",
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
SINFO = Listing(
    honoured="p,partition= n,nodes= t,states= o,format= O,Format= h,noheader N,Node s,summarize "
    "l,long R,list-reasons r,responding d,dead",
    harmless="e,exact a,all local noconvert",
    refused="M,clusters= federation help hide i,iterate= json T,reservation S,sort= usage "
    "v,verbose V,version yaml",
    variables={
        "SINFO_FORMAT": "format",
        "SINFO_PARTITION": "partition",
        "SINFO_SORT": "sort",
        "SLURM_CLUSTERS": "clusters",
    },
    repeatable=["partition", "nodes", "states"],
    synonyms={},
)
