# An open dashboard kept the privacy loss from before a restore

**Found by** a model that tested the server, as a lead. In Chromium, a page that stayed open during a
restore showed the new pause, but too low an epsilon until a reload or the next version.

**Cause.** The page fetched the privacy report only when the version or the fork changed. A restore changes
neither, and nor does a site that presents a lost manifest with a higher loss.

**Fix.** It also fetches the report when a pause or an unconfirmed fork begins or ends, and once a minute.

**Cost.** One more request a minute for each open page.

**Test.** `tests/dashboard/test_restore.py`.
