"""A date format with a time counts as a list of choices, and `(Y/-)` counts as a date format."""

import pytest
from known_issue import check_promise, mark_known_issue


def check_deposit(network, name, value, is_valid):
    text = f"member,asset,amount,reference,{name}\n{network.buyer},EUR,100,R1,{value}\n"
    (network.directory / "deposits.csv").write_text(text)
    result = network.run_process("deposit", "--file=deposits.csv", "--as=central-bank")
    assert result.returncode == 0 or "--ignore-column" in result.stderr
    check_promise((result.returncode == 0) == is_valid, f"exit code {result.returncode}: {text!r}")


@mark_known_issue("F357")
@pytest.mark.parametrize(
    ("name", "value", "is_valid"),
    [
        ("Approved (DD/MM/YYYY HH:MM)", "02/01/2020 10:00", True),
        ("Matching (DD/MM/YYYY HH:MM)", "09/02/2140 10:00", False),
        ("Cancelled (Y/-)", "Y", False),
    ],
)
def test_suffix_is_a_date_format_or_choices(network, name, value, is_valid):
    check_deposit(network, name, value, is_valid)


@pytest.mark.parametrize(
    ("name", "value", "is_valid"),
    [
        ("Approved (DD/MM/YYYY)", "02/01/2020 10:00", True),
        ("Matching (DD/MM/YYYY)", "09/02/2140 10:00", False),
        ("Cancelled (Y/N)", "Y", False),
    ],
)
def test_usual_suffix(network, name, value, is_valid):
    check_deposit(network, name, value, is_valid)
