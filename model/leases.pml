/*
 * A frontend's lease on the committed epoch of one view, with changes of coordinator leader.
 * It follows EpochLeases (the leader) and LeasedEpochs (the frontend).
 *
 * Time advances in ticks, between which any number of steps can occur, and each deadline is a
 * counter of remaining ticks. The frontend's one open request can reach any leader, repeatedly.
 * Any message can be late or lost. A deposed leader keeps its state, and keeps responding.
 * Leases are independent of each other, so one frontend suffices.
 *
 * Safety (P3): a valid grant names the committed epoch, which any other frontend may have revealed.
 *
 * model/check runs it, and also checks that each WITHOUT_* variant is rejected.
 */
#define LEADERS 3
#define EPOCHS 3
#define LEASES 2
#define DURATION 2
#define NO_GRANT 0
#define UNCHANGED 255

byte committedEpoch = 1;
byte leader;

/* By leader. A commit is prepared, then appended, then applied. */
byte knownEpoch[LEADERS] = 1;
byte pendingCount[LEADERS];

/* The current leader's proposer; a deposed leader can append nothing. */
bool isPreparing;
byte appendedCount;
byte earlierLeasesTicks;

/* A request with an unknown token starts a new lease, so one frontend can have several at once. */
typedef Lease {
  bool isUsed;
  byte owner;
  bool isGranted, isChanged, isNew;
  bool hasRequest;
  bool hasOpenRequest;              /* its request is the one that the frontend waits for */
  bool hasCurrentToken;             /* the frontend's open request has its latest token */
  bool isRevocationSent;
  byte renewalTicks, expiryTicks, revocationTicks;
  /* The response to the frontend's open request. */
  bool hasResponse, isResponseNew;
  byte responseEpoch
};
Lease leases[LEASES];

/* The frontend. */
byte grantedEpoch = NO_GRANT;
byte grantTicks;
byte requestTicks = DURATION;

#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define OWNER(id) leases[id].owner

#ifdef WITHOUT_PENDING_CHECK
#define IS_GRANTABLE(id) true
#else
#define IS_GRANTABLE(id) (pendingCount[OWNER(id)] == 0)
#endif
#ifdef WITHOUT_PENALTY_EXEMPTION
#define IS_WITHHELD(id, isPenalized) (isPenalized)
#else
#define IS_WITHHELD(id, isPenalized) (isPenalized && !leases[id].isGranted)
#endif

/* The leader may respond at any time, which includes the moments at which the code does. */
#define SEND_RESPONSE(id, isPenalized) d_step { leases[id].hasRequest -> sendResponse(id, isPenalized) }
inline sendResponse(id, isPenalized) {
  if
  :: leases[id].isChanged && IS_GRANTABLE(id) && !IS_WITHHELD(id, isPenalized) ->
     leases[id].isGranted = true;
     update = knownEpoch[OWNER(id)]
  :: else ->
     update = (leases[id].isChanged && leases[id].isGranted -> NO_GRANT : UNCHANGED);
     leases[id].isGranted = leases[id].isGranted && !leases[id].isChanged
  fi;
  if
  :: leases[id].hasOpenRequest ->
     leases[id].hasResponse = true;
     leases[id].isResponseNew = leases[id].isNew;
     leases[id].responseEpoch = update
  :: else
  fi;
  update = 0;
  leases[id].isRevocationSent = leases[id].revocationTicks > 0;
  leases[id].expiryTicks = leases[id].renewalTicks;
  leases[id].renewalTicks = 0;
  leases[id].isChanged = false;
  leases[id].isNew = false;
  leases[id].hasRequest = false;
  leases[id].hasOpenRequest = false;
  leases[id].hasCurrentToken = false
}

#ifdef WITHOUT_LEADERSHIP_CHECK
#define CAN_RENEW(receiver) (receiver <= leader)
#else
#define CAN_RENEW(receiver) (receiver == leader)
#endif

/* A request with the latest token confirms the revocation in the previous response. */
#define RENEW_LEASE(id) d_step { leases[id].hasCurrentToken && CAN_RENEW(OWNER(id)) -> receiveRequest(id) }
inline receiveRequest(id) {
  leases[id].hasRequest = true;
  leases[id].hasOpenRequest = true;
  leases[id].renewalTicks = DURATION;
  leases[id].revocationTicks = (leases[id].isRevocationSent -> 0 : leases[id].revocationTicks);
  leases[id].isRevocationSent = false
}

#define KNOWS_TOKEN(receiver, id) (leases[id].hasCurrentToken && OWNER(id) == receiver)
#define START_LEASE(id, receiver) d_step { !leases[id].isUsed && CAN_RENEW(receiver) \
    && !KNOWS_TOKEN(receiver, 0) && !KNOWS_TOKEN(receiver, 1) -> \
    leases[id].isUsed = true; OWNER(id) = receiver; leases[id].isNew = true; leases[id].isChanged = true; \
    receiveRequest(id) }

#define REMOVE_LEASE(id) d_step { \
    leases[id].isUsed && leases[id].expiryTicks == 0 && !leases[id].hasRequest && !leases[id].hasResponse -> \
    leases[id].isUsed = false; OWNER(id) = 0; \
    leases[id].isGranted = false; leases[id].isChanged = false; leases[id].hasCurrentToken = false }

/* The frontend sends its next request, and ignores the responses to earlier ones. */
inline sendRequest() {
  requestTicks = DURATION;
  for (index : 0 .. LEASES - 1) {
    leases[index].hasOpenRequest = false;
    leases[index].hasCurrentToken = false;
    leases[index].hasResponse = false;
    leases[index].isResponseNew = false;
    leases[index].responseEpoch = 0
  };
  index = 0
}

#define RECEIVE_RESPONSE(id) d_step { leases[id].hasResponse -> receiveResponse(id) }
inline receiveResponse(id) {
  if
  :: leases[id].responseEpoch != UNCHANGED -> grantedEpoch = leases[id].responseEpoch
  :: else -> grantedEpoch = (leases[id].isResponseNew -> NO_GRANT : grantedEpoch)
  fi;
#ifdef WITHOUT_EXPIRY_FROM_REQUEST
  grantTicks = DURATION;
#else
  grantTicks = requestTicks;
#endif
  sendRequest();
  leases[id].hasCurrentToken = true
}

inline markChanged() {
  for (index : 0 .. LEASES - 1) {
    leases[index].isChanged = leases[index].isChanged || (leases[index].isUsed && OWNER(index) == leader)
  };
  index = 0
}

#ifdef WITHOUT_REVOCATION_WAIT
#define IS_REVOKED(id) true
#else
#define IS_REVOKED(id) (leases[id].revocationTicks == 0)
#endif

active proctype lease() {
  int index;
  byte update;
  do
  /* Time */
  :: d_step {
       DECREMENT(grantTicks); DECREMENT(requestTicks); DECREMENT(earlierLeasesTicks);
       for (index : 0 .. LEASES - 1) {
         DECREMENT(leases[index].renewalTicks);
         DECREMENT(leases[index].expiryTicks);
         DECREMENT(leases[index].revocationTicks);
         leases[index].isRevocationSent = leases[index].isRevocationSent && leases[index].revocationTicks > 0
       };
       index = 0 }
  /* The leader prepares, appends and applies a commit. */
  :: d_step { !isPreparing && committedEpoch + appendedCount < EPOCHS ->
       isPreparing = true;
       pendingCount[leader]++;
       for (index : 0 .. LEASES - 1) {
         if
         :: OWNER(index) == leader && leases[index].isGranted ->
            leases[index].isChanged = true;
            leases[index].revocationTicks = leases[index].expiryTicks
         :: else
         fi
       };
       index = 0 }
  :: d_step { isPreparing && earlierLeasesTicks == 0 && IS_REVOKED(0) && IS_REVOKED(1) ->
       isPreparing = false; appendedCount++ }
  :: d_step { appendedCount > 0 ->
       appendedCount--; committedEpoch++; knownEpoch[leader]++; pendingCount[leader]--; markChanged() }
  /* A node's registration or death makes the leader grant the view again. */
  :: d_step { markChanged() }
  /* An election takes no time. Any prefix of the appended entries survives it. */
  :: atomic { leader + 1 < LEADERS ->
       do
       :: appendedCount > 0 -> appendedCount--; committedEpoch++
       :: break
       od;
       d_step {
         leader++; knownEpoch[leader] = committedEpoch; appendedCount = 0; isPreparing = false;
#ifndef WITHOUT_NEW_LEADER_WAIT
         earlierLeasesTicks = DURATION;
#endif
         for (index : 0 .. LEASES - 1) { leases[index].revocationTicks = 0; leases[index].isRevocationSent = false };
         index = 0 } }
  :: START_LEASE(0, 0) :: START_LEASE(0, 1) :: START_LEASE(0, 2)
  :: START_LEASE(1, 0) :: START_LEASE(1, 1) :: START_LEASE(1, 2)
  :: REMOVE_LEASE(0) :: REMOVE_LEASE(1)
  :: RENEW_LEASE(0) :: RENEW_LEASE(1)
  :: SEND_RESPONSE(0, false) :: SEND_RESPONSE(1, false)
  :: SEND_RESPONSE(0, true) :: SEND_RESPONSE(1, true)
  /* The frontend receives a response, drops its lease after an error, or reads. */
  :: RECEIVE_RESPONSE(0) :: RECEIVE_RESPONSE(1)
  :: d_step { grantedEpoch = NO_GRANT; grantTicks = 0; sendRequest() }
  :: d_step { grantedEpoch != NO_GRANT && grantTicks > 0 -> assert(grantedEpoch == committedEpoch) }
  od
}
