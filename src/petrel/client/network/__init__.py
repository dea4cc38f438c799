"""Requests to a cluster: endpoints, proxies, retries and failover."""
