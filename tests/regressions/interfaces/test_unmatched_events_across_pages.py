"""Two back offices read the events of unmatched trades with different page sizes."""


def read_events(member, limit):
    events, cursor = [], 0
    while not any(getattr(it, "is_paused", True) is False for it in events):
        page = member.get_events(cursor, limit=limit)
        events += page.events
        cursor = page.next_cursor
    return events


def test_events_do_not_depend_on_the_page_size(network):
    with network.connect_member(network.seller) as seller:
        seller.set_agreements({network.buyer: "unlimited"}, mode="matched")
        # No event of a batch then separates the trades.
        network.run_command("operator", "pause")
        for index in range(4):
            assert network.submit_trade(network.create_trade(f"T{index}")) == "accepted"
        network.run_command("operator", "resume")
        network.wait_for_batches(1)
        network.wait_for_books(network.seller)
        expected = read_events(seller, limit=1)
        assert read_events(seller, limit=10_000)[: len(expected)] == expected
