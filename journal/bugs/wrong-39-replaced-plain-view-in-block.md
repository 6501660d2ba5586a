# WRONG-39: a block read the old definition of a replaced plain view

An independent tester listed it as a lead.

**Symptom.** A block had pinned a view, and a session on another frontend then replaced a plain view on it. The block's first use of the plain view had the old query.

**Cause.** A query that scans only pinned views did not check the version of its frontend's catalog.

**Fix.** It does if it names a plain view.

**Cost.** Such a query needs the frontend's lease or a request to the coordinator. Without a coordinator it waits one second, and uses the cached catalog.

**Test.** `reproductions/clients/pinned_block_reads_replaced_plain_view.py`.
