"""The routes about the tap's trials and switches."""

from hocket.model import api, routes
from hocket.model.tap_api import SiteTap, TapSwitches, TapTrial
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.state import commands

handlers = Handlers()


@handlers.of(routes.TAP)
async def tap(call: Call[api.Input]) -> SiteTap:
    return (await call.replica.read()).ledger.tap


@handlers.of(routes.SWITCH_TAP)
async def switch_tap(call: Call[TapSwitches]) -> api.Done:
    return await call.change(commands.SwitchTap(call.input))


@handlers.of(routes.RECORD_TAP_TRIAL)
async def record_tap_trial(call: Call[TapTrial]) -> api.Done:
    return await call.change(commands.RecordTapTrial(call.input, call.caller.name))
