/*
 * A dependent view whose two input views read one table, with resets and changes of leader.
 * It follows DependentPlanner, TermController and RetainedEpochs.
 *
 * An input epoch is named by its offset. Inputs commit any ascending offsets, so the model does not
 * rely on their following the leader's cuts. Task i reads the changes of input i. A leader sends a
 * barrier and proposes its pin at the same time, and may fail before either arrives.
 * recovery.pml covers the fencing of old terms, so a reset here discards their messages.
 *
 * Safety: each step starts where the task's last one ended, each committed epoch has one offset,
 * and its pin names the input epochs that it contains.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define OFFSETS 3
#define EPOCHS 3
#define LEADERS 3
#define TERMS 2
#define NONE 255
#define AT(epoch, task) (2 * (epoch) + (task))

byte inputOffset[2];
byte leader = 1;

/* Replicated. */
byte term = 1;
byte committedEpoch;
byte pin[2 * (EPOCHS + 1)] = NONE;

/* The leader's: by input, a bit for each offset that it may choose. */
byte candidates[2] = 1;
byte plan[2 * (EPOCHS + 1)];
byte openedEpoch;
byte pinnedEpoch;

/* By task: the last barrier that it received, and its input's offset after each epoch. */
byte taskEpoch[2];
byte content[2 * (EPOCHS + 1)];

hidden byte slot;
hidden byte task;

#define PREVIOUS(epoch, task) \
  ((epoch) - 1 == committedEpoch -> pin[AT(committedEpoch, task)] : plan[AT((epoch) - 1, task)])
#define IS_ELIGIBLE(task, offset) \
  ((candidates[task] >> (offset)) & 1 && (offset) >= PREVIOUS(openedEpoch + 1, task))

inline commitInput(input, distance) {
  inputOffset[input] + distance < OFFSETS;
  inputOffset[input] = inputOffset[input] + distance;
  candidates[input] = candidates[input] | (1 << inputOffset[input])
}

inline openEpoch(first, second) {
  openedEpoch < EPOCHS && openedEpoch < committedEpoch + 2 && IS_ELIGIBLE(0, first) && IS_ELIGIBLE(1, second);
  openedEpoch++;
  plan[AT(openedEpoch, 0)] = first;
  plan[AT(openedEpoch, 1)] = second
}

inline receiveBarrier(receiver) {
  taskEpoch[receiver] < openedEpoch;
  assert(content[AT(taskEpoch[receiver], receiver)] == PREVIOUS(taskEpoch[receiver] + 1, receiver));
  taskEpoch[receiver]++;
  content[AT(taskEpoch[receiver], receiver)] = plan[AT(taskEpoch[receiver], receiver)]
}

inline applyPin() {
  pinnedEpoch < openedEpoch;
  pinnedEpoch++;
  for (task : 0 .. 1) {
    if
#ifdef WITHOUT_REPLACING_PINS
    :: pin[AT(pinnedEpoch, task)] != NONE
#endif
    :: else -> pin[AT(pinnedEpoch, task)] = plan[AT(pinnedEpoch, task)]
    fi
  }
  skip
}

/* The leader proposes the commit after the pin, and the log keeps that order. */
inline commitEpoch() {
  committedEpoch < pinnedEpoch && committedEpoch < taskEpoch[0] && committedEpoch < taskEpoch[1];
  committedEpoch++;
  assert(content[AT(committedEpoch, 0)] == content[AT(committedEpoch, 1)]);
  assert(pin[AT(committedEpoch, 0)] == content[AT(committedEpoch, 0)]);
  assert(pin[AT(committedEpoch, 1)] == content[AT(committedEpoch, 1)])
}

/* The new leader knows the inputs' latest epochs, and the barriers that a task has received. */
inline changeLeader() {
  leader < LEADERS;
  leader++;
  candidates[0] = 1 << inputOffset[0];
  candidates[1] = 1 << inputOffset[1];
#ifdef WITHOUT_ADOPTING_INPUTS
  openedEpoch = committedEpoch;
#else
  openedEpoch = (taskEpoch[0] > taskEpoch[1] -> taskEpoch[0] : taskEpoch[1]);
#endif
#ifdef WITHOUT_REPEATING_PINS
  pinnedEpoch = openedEpoch
#else
  pinnedEpoch = committedEpoch
#endif
}

inline resetView() {
  term < TERMS;
  term++;
  for (slot : AT(committedEpoch + 1, 0) .. AT(EPOCHS, 1)) {
    pin[slot] = NONE
  }
  openedEpoch = committedEpoch;
  pinnedEpoch = committedEpoch;
  taskEpoch[0] = committedEpoch;
  taskEpoch[1] = committedEpoch
}

active proctype cluster() {
  pin[AT(0, 0)] = 0;
  pin[AT(0, 1)] = 0;
end:
  do
  :: d_step { commitInput(0, 1) }
  :: d_step { commitInput(0, 2) }
  :: d_step { commitInput(1, 1) }
  :: d_step { commitInput(1, 2) }
  :: d_step { openEpoch(0, 0) }
  :: d_step { openEpoch(1, 1) }
  :: d_step { openEpoch(2, 2) }
#ifdef WITHOUT_MATCHING_CUTS
  :: d_step { openEpoch(inputOffset[0], inputOffset[1]) }
#endif
  :: d_step { receiveBarrier(0) }
  :: d_step { receiveBarrier(1) }
  :: d_step { applyPin() }
  :: d_step { commitEpoch() }
  :: d_step { changeLeader() }
  :: d_step { resetView() }
  od
}
