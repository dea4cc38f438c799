"""From a closed round to a published teacher: the coordinator and the work it assigns."""
