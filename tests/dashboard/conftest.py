import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.dashboard.pages import PHONE_VIEWPORT


@pytest.fixture(scope="module")
def browser():
    if not (executable_path := shutil.which("chromium")):
        pytest.skip("needs chromium on PATH")
    expect.set_options(timeout=120_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path)


@pytest.fixture
def page(browser):
    """A phone's page. A script error or a violation of its security policy fails the test."""
    page = browser.new_page(ignore_https_errors=True, viewport=PHONE_VIEWPORT)
    page.set_default_timeout(120_000)
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda entry: "Security Policy" in entry.text and errors.append(entry.text))
    yield page
    page.close()
    assert not errors
