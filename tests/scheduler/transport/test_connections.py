from unittest.mock import Mock

from hocket.model.messages import Ping
from hocket.scheduler.transport.connections import AgentConnection


def test_a_replica_that_has_stopped_does_not_go_on_answering_a_late_agent() -> None:
    replica = Mock(ready=True)
    replica.relays.go_first_for.return_value = False
    connection = AgentConnection(replica, authenticator=Mock())
    connection.close = close = Mock()  # type: ignore[method-assign]
    assert connection.opened(Mock(identity=Mock(role="server")))
    replica.ready = False
    connection.received(Ping(0.0))
    replica.sessions.receive.assert_not_called()
    close.assert_called_once()
