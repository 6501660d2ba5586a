# PROMISE-9: the dashboard gave wrong causes and advice

An independent tester found it in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A kill shortly after a rebalance was headlined "rebalance" | A reset did not record whether it was planned | It records the members of the term that a failure ended. The incident starts at the first such reset |
| A dead worker's list lacked shared views, or had those of an earlier failure | The page searched the causes' text for its name | The list has the resets that interrupted it, from 10 s before its death |
| A failing row turned a finished incident red | Every suspended view of the incident counted | Only a suspension that ended the reset counts |
| A replacement broke links and changed past counts | The view's id changed, and its resets were deleted | Links use the first view's id. The timeline keeps the resets of dropped and replaced views |
| It advised `UPDATE` on an append-only table, and capacity for `state_limit` | The text predated both options | It has a remedy for each cause |
| A dependent's panel sometimes hid its input's error | An open barrier replaced the cause | Both are shown |
| Without a quorum it first blamed the frontend | The browser cannot tell which of the two is slow | It names both, until the frontend's answer names one |

**Cost.** The coordinators keep up to 4,096 more resets.

**Tests.** `reproductions/operations/dashboard_blames_planned_reset.py`, and `DashboardTest`.
