# A node that is short of CPU time
