"""What a party without a key can read."""

import shutil

from known_issue import check_promise, mark_known_issue


@mark_known_issue("K25")
def test_backup_reveals_no_trade_without_a_key(network, tmp_path):
    trade = network.create_trade("T1")
    with network.connect_buyer() as buyer:
        buyer.submit_trade(trade)
        buyer.wait_for_settlement(trade.trade_id, trade.trade_date)
    network.wait_for_snapshots()
    network.run_command("backup", "backup")
    network.kill_nodes()
    for directory in (tmp_path / "network").iterdir():
        if directory.is_dir():
            shutil.rmtree(directory)
    summary = network.run_command("audit", "--directory", "backup")
    check_promise(summary["settled"] == 0, "an audit without a key reads the backup's trade")
