"""The rules of format 6 that differ from today's. Formats 1 and 5 had them too, or older ones.

When you change what a command does, mark the rule as `replaceable` and add its old version here.
"""

from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.upgrade.format_6 import answers, endings, placing, restores, servers, stops

FORMAT_6: Rules = {
    **answers.RULES,
    **endings.RULES,
    **placing.RULES,
    **restores.RULES,
    **servers.RULES,
    **stops.RULES,
}
