"""One member's database is damaged, while Raft holds it to be up to date."""

from contextlib import closing

import pytest

from qshard.storage.backends import open_ledger
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.view import RunView
from tests.support.etcd import EtcdCluster
from tests.support.runs import begun_run, commit_step


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd"), ledger_s=90) as cluster:
        yield cluster


@pytest.fixture
def ledger(cluster):
    with closing(open_ledger(cluster.file)) as ledger:
        yield ledger


@pytest.fixture
def replace_answers(monkeypatch, ledger):
    """`answer(member, ask, request)` stands between the ledger and the real members."""
    real = EtcdClient.call_member

    def install(answer):
        def call_member(client, member, method, request, timeout_s):
            def ask(request):
                return real(client, member, method, request, timeout_s)

            is_ours = client is ledger._client and method.startswith("kv/")
            return answer(member, ask, request) if is_ours else ask(request)

        monkeypatch.setattr(EtcdClient, "call_member", call_member)

    return install


def is_write(request):
    return any("request_range" not in each for each in request.get("success", ()))


def revision_now(cluster):
    return cluster.client.call("kv/range", {"key": b"any"})["header"]["revision"]


def turned_back(ask, request, revision):
    """What a member answers whose database ends at `revision`."""
    spans = [each["request_range"] for each in request.get("success", ())] or [request]
    if any(int(span.get("revision", 0)) > int(revision) for span in spans):
        raise UnavailableError("required revision is a future revision")
    spans = [{"revision": revision, **span} for span in spans]
    reads = {"success": [{"request_range": span} for span in spans]}
    answer = ask(reads if "success" in request else spans[0])
    answer["header"]["revision"] = revision
    return answer


@pytest.mark.parametrize("damaged", range(3))
def test_a_member_that_has_turned_back_hides_nothing(cluster, ledger, replace_answers, damaged):
    early, late = f"early{damaged}", f"late{damaged}"
    run = begun_run(cluster.ledger.run_log(early))
    commit_step(run)
    past = revision_now(cluster)
    commit_step(run)
    begun_run(cluster.ledger.run_log(late))
    cluster.ledger.run_log(early).put("page", b"rows")
    replace_answers(
        lambda member, ask, request: (
            turned_back(ask, request, past) if member == damaged else ask(request)
        )
    )
    for read, wanted in [
        (lambda: RunView(ledger.run_log(early)).step, 2),
        (lambda: ledger.run_log(early).get("page"), b"rows"),
        (lambda: late in ledger.run_logs(), True),
        (lambda: len(ledger.run_log(late).nested_identities()), 1),
    ]:
        ledger._client._order.sort(key=lambda member: member != damaged)
        assert read() == wanted


def test_a_commit_that_one_member_alone_accepts_is_not_confirmed(cluster, ledger, replace_answers):
    late = begun_run(ledger.run_log("fenced"))
    type(late)(cluster.ledger.run_log("fenced")).begin_epoch()
    replace_answers(
        lambda _, ask, request: ask(request) | ({"succeeded": True} if is_write(request) else {})
    )
    with pytest.raises(FencedError):
        commit_step(late)


def test_with_one_member_damaged_and_one_away_the_reader_waits(cluster, ledger, replace_answers):
    past = revision_now(cluster)
    begun_run(cluster.ledger.run_log("tied"))

    def answer(member, ask, request):
        if member == 2:
            raise UnavailableError("it is away")
        return ask(request) if member else turned_back(ask, request, past)

    replace_answers(answer)
    ledger._client._timeout_s = 3
    with pytest.raises(UnavailableError, match="needs a majority"):
        ledger.run_log("tied").entries()


def test_a_log_that_changes_between_any_two_answers_is_read(cluster, ledger, replace_answers):
    run = begun_run(cluster.ledger.run_log("busy"))
    view = RunView(ledger.run_log("busy"))

    def answer(_, ask, request):
        commit_step(run)
        return ask(request)

    replace_answers(answer)
    view.refresh()
    assert 0 < view.step <= run.step
