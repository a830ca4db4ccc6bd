"""Closes batches on request, in a network whose batch interval is longer than the test."""

from datetime import UTC, datetime, timedelta


def schedule_close(network):
    def run_schedule():
        # The command refuses a time that has passed while it started.
        time = datetime.now(UTC) + timedelta(seconds=1)
        network.run_command("operator", "schedule", "--first-close", time.isoformat())

    network.wait_for_check(run_schedule)
