"""The browser of the tests of the web pages, and a running network."""

import os
import shutil
import time

import pytest
from playwright.sync_api import expect, sync_playwright
from running_network import network, rules_4_network  # noqa: F401


@pytest.fixture(autouse=True)
def avoid_midnight():
    """A test takes the UTC date as constant, so in a day's last five minutes it waits for the next."""
    while time.time() % 86_400 > 86_100:
        time.sleep(1)


@pytest.fixture
def page():
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable is None:
        pytest.skip("the browser tests need chromium on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        # Chromium cannot start its sandbox as root.
        browser = playwright.chromium.launch(
            executable_path=executable, chromium_sandbox=os.geteuid() != 0
        )
        # A test's certificate is self-signed.
        yield browser.new_context(ignore_https_errors=True).new_page()
