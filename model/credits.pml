/*
 * The credits of two workers, for rows that are too large for an input's exclusive credit.
 *
 * A row is read at stage 0 and crosses one exchange per later stage, to either worker. It keeps
 * the credit of one stage until it has that of the next, so two workers can wait for each other.
 * A pool lends one row. Beyond that, each stage of a worker has an overdraft for one row.
 * View 0 has one exchange and two epochs, and view 1 has two exchanges.
 *
 * Safety: every row is consumed, and a worker never holds more than its pool and its overdrafts.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define STAGES 3
#define ROWS 6
#define POOL_ROWS 1

byte freeRows[2] = POOL_ROWS;
byte heldRows[2];
bit isOverdrawn[2 * STAGES];
byte consumedCount;

/* Of view 0 and epoch 1: the rows that are not yet read, and by worker those on the way to it. */
byte unreadCount = 2;
byte expectedCounts[2];
#define HAS_FINISHED_EPOCH(worker) (unreadCount == 0 && expectedCounts[worker] == 0)

/* Of view 1, by worker: the rows that wait to be sent over the first exchange. */
byte blockedCounts[2];

#ifdef WITHOUT_STAGES
#define OVERDRAFT(worker, stage) isOverdrawn[STAGES * (worker)]
#else
#define OVERDRAFT(worker, stage) isOverdrawn[STAGES * (worker) + (stage)]
#endif

inline acquireCredit(holder, holderStage, isOverdraft) {
  atomic {
    if
    :: freeRows[holder] > 0 -> freeRows[holder]--; isOverdraft = 0
#ifndef WITHOUT_OVERDRAFT
    :: freeRows[holder] == 0 && !OVERDRAFT(holder, holderStage) ->
       OVERDRAFT(holder, holderStage) = 1; isOverdraft = 1
#endif
    fi;
    heldRows[holder]++;
    assert(heldRows[holder] <= POOL_ROWS + STAGES)
  }
}

inline releaseCredit() {
  if
  :: hasOverdraft -> OVERDRAFT(worker, stage) = 0
  :: else -> freeRows[worker]++
  fi;
  heldRows[worker]--
}

proctype Row(bit view; byte epoch; bit worker) {
  byte stage;
  bit target, hasOverdraft, hasNextOverdraft;

  atomic {
    epoch == 1 || HAS_FINISHED_EPOCH(worker);
    acquireCredit(worker, 0, hasOverdraft)
  }
  do
  :: atomic {
       stage <= view;
       if :: target = 0 :: target = 1 fi;
       if
       :: view == 0 && epoch == 1 -> unreadCount--; expectedCounts[target]++
       :: view == 1 && stage == 0 -> blockedCounts[worker]++
       :: else
       fi
     }
     atomic {
#ifndef WITHOUT_EPOCH_CHECK
       /* A demand waits behind the barrier of the previous epoch. */
       epoch == 1 || HAS_FINISHED_EPOCH(target);
#endif
       acquireCredit(target, stage + 1, hasNextOverdraft);
       if :: view == 1 && stage == 0 -> blockedCounts[worker]-- :: else fi;
       releaseCredit();
       worker = target; hasOverdraft = hasNextOverdraft; stage++;
       target = 0; hasNextOverdraft = 0
     }
  :: else -> break
  od;
  atomic {
    epoch == 1 || HAS_FINISHED_EPOCH(worker);
#ifdef WITHOUT_RELEASE_BY_STAGE
    /* The task releases nothing while any of its exchanges is blocked, even an earlier one. */
    view == 0 || blockedCounts[worker] == 0;
#endif
    releaseCredit();
    if :: view == 0 && epoch == 1 -> expectedCounts[worker]-- :: else fi;
    consumedCount++;
    worker = 0; hasOverdraft = 0
  }
}

init {
  atomic {
    run Row(0, 1, 0); run Row(0, 1, 1); run Row(0, 2, 0);
    run Row(1, 1, 0); run Row(1, 1, 0); run Row(1, 1, 1)
  }
  timeout;
  assert(consumedCount == ROWS)
}
