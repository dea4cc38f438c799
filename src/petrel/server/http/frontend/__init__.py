"""The part of the HTTP server that runs in a byte worker. It decides no answer.

It forwards each request's head to the node, whose handler then tells it what to do with the body.
"""
