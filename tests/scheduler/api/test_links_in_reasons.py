from hocket.model import api, routes
from hocket.model.planning import Waiting
from hocket.model.spec import JobSpec
from tests.scheduler.served import Served
from tests.waiting import eventually


def test_a_job_whose_racks_cannot_reach_each_other_is_told_which_links_are_down(tmp_path):
    with Served(tmp_path, replicas=1) as served:
        admin, agents = served.client(), [served.agent(number) for number in range(4)]
        eventually(lambda: sum(it.state == "up" for it in admin.servers()) == len(agents))
        admin.call(routes.SET_LINK, api.LinkCapacity(0.0), link="rack1>spine0")
        job = admin.submit(JobSpec(("train",), 32)).job
        eventually(lambda: admin.why(job).explanation == Waiting("slots"))
        assert "rack1:spine0" in " ".join(admin.why(job).words)
