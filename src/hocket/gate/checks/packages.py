"""The allow-lists: what is known about libraries. Other packages are read like the script."""

import functools
import re
import sys
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, TypeVar, cast

# Their module variables do not affect a result. Their instances are still compared.
_STATELESS = """accelerate albumentations bitsandbytes cv2 datasets einops evaluate flash_attn
    fsspec huggingface_hub hydra jsonargparse kornia lightning lightning_fabric lightning_utilities
    numpy omegaconf pandas peft PIL pybind11_builtins pydantic pytorch_lightning safetensors scipy
    sklearn timm torch torchaudio torchdata torchmetrics torchvision transformers triton trl
    yaml"""
# Their instances are not compared: they only report, never change, or belong to one process.
_IGNORED = """_abc _csv.writer _thread.lock _thread.RLock accelerate.accelerator accelerate.state
    clearml comet_ml dataclasses filelock hocket jinja2 logging loguru matplotlib mlflow psutil
    pyarrow pydantic_core rich sentencepiece tensorboard tensorboardX tiktoken tokenizers tqdm
    torch._C._distributed_c10d torch._dynamo torch._ops torch.backends torch.cuda.streams
    torch.distributed torch.jit torch.nn.parallel torch.profiler torch.ScriptFunction
    torch.ScriptMethod torch.utils.tensorboard transformers.integrations.integration_utils typing
    wandb"""
# Attributes in which a library's class keeps a cache or a note, which it makes again when needed.
CACHES = {
    "datasets.iterable_dataset": "_state_dict _prepared_ex_iterable",
    "evaluate.module": """buf_writer cache_file_name current_features data file_paths filelock
        filelocks selected_feature_format writer writer_batch_size""",
    "omegaconf": "_flags_cache resolver_cache",
    "torch.optim.optimizer": "_opt_called _warned_capturable_if_run_uncaptured",
    "torchmetrics.collections": "_groups _groups_checked _state_is_copy",
    "torchmetrics.metric": "_computed _forward_cache _update_count _to_sync _device",
    "transformers.configuration_utils": "architectures dtype problem_type transformers_version",
    "transformers.modeling_utils": """_output_capturing_hooks_installed _kernels_mode
        _weight_conversions""",
    "transformers.tokenization_utils_base": "deprecation_warnings",
}
# A function that sets a hidden variable is known by its name, and so is the one that reads it.
_SETTER = re.compile(r"(?:set_|enable_|disable_)(\w+)|set(\w+)")
_READERS = "get_{}", "get{}", "is_{}_enabled", "{}_enabled"
_ODD_READERS = {"field_size_limit": "field_size_limit", "chdir": "getcwd", "setlocale": ""}
_SETS_NO_RESULT = re.compile(
    "_seed|state|grad|threads|Threads|verbosity|progress|print|log|warn|set_device|rlimit|itimer"
)

F = TypeVar("F", bound=Callable[..., Any])


def cache(function: F) -> F:
    """Unlike that of `functools` it keeps the signature, so that mypy lets it take a class."""
    return cast(F, functools.cache(function))


def module_of(thing: Any) -> str:
    if isinstance(thing, ModuleType):
        return thing.__name__
    is_named = isinstance(thing, (type, FunctionType, BuiltinFunctionType))
    return str((thing if is_named else type(thing)).__module__ or "builtins")


def is_of_library(thing: Any) -> bool:
    """Whether a module, class, function or method is from a library on the lists."""
    return is_known(module_of(getattr(thing, "__func__", thing) if callable(thing) else thing))


def reader_of(function: Any) -> Callable[[], object] | None:
    """If a library's function sets a hidden variable. The reader raises if the library has none."""
    name, module = function.__name__, sys.modules.get(module_of(function))
    if name in _ODD_READERS:
        return lambda: getattr(module, _ODD_READERS[name])()
    if not (match := _SETTER.fullmatch(name)) or _SETS_NO_RESULT.search(name):
        return None
    if module_of(function).partition(".")[0] in (*_IGNORED.split(), "builtins"):
        return None
    found = [it for form in _READERS if hasattr(module, it := form.format(match[1] or match[2]))]
    return (lambda: getattr(module, found[0])()) if found or match[1] else None


@cache
def is_known(module: str) -> bool:
    package = module.partition(".")[0]
    if package in sys.stdlib_module_names:  # unless a file of the script's has taken its name
        file = getattr(sys.modules.get(package), "__file__", None)
        return not file or file.startswith((sys.base_prefix, sys.base_exec_prefix))
    return package in (_STATELESS + " " + _IGNORED).split()


@cache
def is_ignored(kind: type) -> bool:
    return f"{kind.__module__}.{kind.__name__}.".startswith(
        tuple(f"{it}." for it in _IGNORED.split())
    )


@cache
def caches_of(kind: type) -> frozenset[str]:
    modules = [module_of(base) for base in kind.__mro__]
    lists = (names for key, names in CACHES.items() if any(it.startswith(key) for it in modules))
    members = (it for base in filter(is_of_library, kind.__mro__) for it in vars(base).items())
    lazy = (key for key, it in members if type(it).__name__ in ("cached_property", "lazy_property"))
    return frozenset([*" ".join(lists).split(), *lazy])
