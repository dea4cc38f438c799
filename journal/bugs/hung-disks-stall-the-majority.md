# Hung disks of a minority stalled all uploads, or the publication, for minutes

**Found by** two models, which tested the storage and recorded histories.

**How it showed.** With two hung disks of five, none of 60 sites had a receipt after 120 s. With one, a resumed upload
or a publication took over 120 s, and a site whose gateway had the disk lost its round.

**Cause.** "Reachable" was taken for "its disk answers". Each write waited 60 s for the node, and each read that was not
urgent 30 s, while they held the slots that all other transfers needed.

**Fix.** The node finds the hang itself (`server/hung_disk.py`), and withdraws as with a slow link.
