# The round benchmark never finished with 20,000 sites

A model that tested the documented limits found it.

## How it showed

`benchmarks/round.py local --sites 20000` with a small proxy set saved 6,400 uploads in four minutes, and then fewer than ten a minute.

## Cause

Each site with a receipt holds two polls, and renews them every 20 s. Thousands of them saturated a load process. Its own timeouts then expired, and each retry cost a TLS handshake, which was 53% of its samples. Uploads start only while the process is idle, so none did.

## Fix

At most 500 sites of a process wait for or download the teacher at once. With fewer sites in a process, as in every published figure, nothing changes.

I first queued the polls behind the uploads that were due. All uploads were then saved, but the polls collapsed in the same way: 80 s after the publication, the processes were still mostly connecting.

## Cost

With more sites in a process, the nodes hold fewer polls than real sites would open, and the teacher wait measures the load processes.

## Test

`tests/simulation/test_load_polls.py`.
