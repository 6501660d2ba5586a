"""The fixtures and the scheduler of the end-to-end tests. See tests/README.md."""
