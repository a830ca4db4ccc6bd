"""Four members fill every batch, while a fifth submits a conflicting row and some trades."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from msgspec.structs import replace
from running_network import KAIRN, Network, choose_first_port

import kairn

HEAVY_MEMBERS = ("KAACDEFF", "KAADDEFF", "KAAEDEFF", "KAAFDEFF")
BATCH_COUNT = 8
LIGHT_ROW_COUNT = 300
MAX_PROBE_COUNT = 20


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, KAIRN)
    options = ["--replicas=3", "--members=6", "--batch-interval-ms=3000"]
    network.run_command("init", *options, f"--first-port={choose_first_port()}")
    network.provision_ledger()
    try:
        network.start_nodes(*(f"members/{bic}" for bic in HEAVY_MEMBERS))
        network.start_all_nodes()
        for bic in HEAVY_MEMBERS:
            network.wait_for_member(bic)
        yield network
    finally:
        network.kill_nodes()


def submit_heavy_load(network, bic, indexes, is_stopped):
    trade = replace(network.create_trade("T"), buyer=bic, amount=1)
    config_path = network.get_config_path(f"members/{bic}")
    with kairn.MemberClient.from_config(config_path, timeout_seconds=10) as member:
        while not is_stopped.is_set():
            with suppress(kairn.KairnError):
                member.submit_trades(
                    replace(trade, trade_id=f"H{next(indexes)}") for _ in range(1000)
                )


def test_light_member_gets_its_share_of_full_batches(network):
    disputed = network.create_trade("DISPUTED")
    with network.connect_buyer() as buyer, network.connect_member(network.seller) as seller:
        buyer.set_agreements({network.seller: "unlimited"}, mode="matched")
        seller.submit_trade(disputed)
    network.run_command("operator", "parameters", "--max-batch-trades=2000")
    rows = [network.create_trade(f"L{index}") for index in range(LIGHT_ROW_COUNT)]
    indexes, is_stopped = itertools.count(), Event()
    with ThreadPoolExecutor(2 * len(HEAVY_MEMBERS)) as executor:
        try:
            for bic in HEAVY_MEMBERS * 2:
                executor.submit(submit_heavy_load, network, bic, indexes, is_stopped)
            network.wait_for_batches(1)
            # The conflicting row should arrive while a batch is full.
            for index in range(MAX_PROBE_COUNT):
                if network.queue_trade(network.create_trade(f"P{index}")) == "queued":
                    break
            network.queue_trade(replace(disputed, amount=7), *rows)
            network.wait_for_batches(BATCH_COUNT)
            with network.connect_buyer() as buyer:
                queued_count = len(buyer.list_queued_trades())
        finally:
            is_stopped.set()
    assert queued_count == 0, f"{queued_count} rows wait after {BATCH_COUNT} batches"
