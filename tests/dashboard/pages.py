"""Actions on the dashboard's page, and queries of it."""

PHONE_VIEWPORT = {"width": 390, "height": 844}
DESKTOP_VIEWPORT = {"width": 1280, "height": 900}


def sign_in(page, token):
    page.get_by_label("Operator token").fill(token)
    page.get_by_label("Operator token").press("Enter")


def trigger_poll(page):
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")


def get_problem(page, key):
    return page.locator(f'#problems [data-key="{key}"]')


def get_row(page, table_id, name):
    header = page.get_by_role("rowheader").get_by_text(name, exact=True)
    return page.locator(f"#{table_id} tbody tr").filter(has=header)


def list_clipped_elements(page):
    """Return the text of the elements that extend beyond the viewport or beyond their card."""
    return page.evaluate(
        """() => [...document.querySelectorAll("header *, .card, .card *")].filter((element) => {
            const right = (element.closest(".card") ?? document.body).getBoundingClientRect().right;
            const limit = Math.min(right, document.documentElement.clientWidth);
            return element.checkVisibility() && element.getBoundingClientRect().right > limit + 1;
        }).map((element) => `${element.tagName} ${element.textContent}`)"""
    )
