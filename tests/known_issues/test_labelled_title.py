"""An export has a title row whose label only describes the file."""

from known_issue import check_promise, mark_known_issue


def check_title(network, title):
    text = f"{title}\nmember,asset,amount,reference\n{network.buyer},EUR,100,R1\n"
    (network.directory / "deposits.csv").write_text(text)
    result = network.run_process("deposit", "--file=deposits.csv")
    check_promise("has an unknown label" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("F383")
def test_descriptive_label_is_skipped(network):
    check_title(network, "Report: Daily deposits")


def test_caption_is_skipped(network):
    check_title(network, "Daily deposits")
