# A fixed epoch interval, or one per view

Much of an epoch's cost is fixed: messages, wake-ups and three syncs. By default a view's interval is
twice its commit latency, between 300 and 600 ms. `-Dtermflow.epoch.ms=N` fixes it instead.
