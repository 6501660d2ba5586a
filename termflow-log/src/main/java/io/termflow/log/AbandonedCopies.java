package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.log.state.LogCommand.SealGeneration;
import io.termflow.log.state.LogState;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.MembershipMessage.CheckPartitionCopy;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;

/**
 * Deletes the rows that this server has copied for a move that was canceled. An entry cannot do
 * that, because its replay would delete the copy of a later move. Confined to the main loop.
 */
final class AbandonedCopies {
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final LogState state;
  private final SegmentStores stores;
  private final PartitionCopier copier;
  private final OrderedSteps steps;
  private final CoordinatorClient coordinator;
  private final Address ownAddress;

  AbandonedCopies(
      EventLoop loop,
      LogState state,
      SegmentStores stores,
      PartitionCopier copier,
      OrderedSteps steps,
      CoordinatorClient coordinator,
      Address ownAddress) {
    this.loop = loop;
    this.state = state;
    this.stores = stores;
    this.copier = copier;
    this.steps = steps;
    this.coordinator = coordinator;
    this.ownAddress = ownAddress;
  }

  /** A request that fails is repeated by the next call. */
  void checkCopies() {
    List<SealGeneration> seals = state.getSeals().listSeals();
    if (!seals.isEmpty()) {
      var _ =
          loop.runBlocking(() -> seals.stream().filter(this::hasCopiedRows).toList())
              .thenAccept(copied -> copied.forEach(this::checkCopy));
    }
  }

  private SegmentStore getCopy(SealGeneration seal) {
    return stores.getStore(seal.partition(), seal.generation() + 1);
  }

  private boolean hasCopiedRows(SealGeneration seal) {
    return getCopy(seal).getEndOffset() > getCopy(seal).getFloorOffset();
  }

  /**
   * A move that is recorded after the coordinator's answer counts this copy only after a further
   * request.
   */
  private void checkCopy(SealGeneration seal) {
    long requestCount = copier.getRequestCount(seal.partition());
    var request =
        new CheckPartitionCopy(
            seal.partition().tableId(), seal.partition().partition(), ownAddress);
    var _ =
        coordinator
            .call(request, CALL_TIMEOUT_MILLIS)
            .thenAccept(
                status ->
                    steps.addAction(
                        () -> {
                          if (status.isAbandoned()
                              && copier.isIdleSince(seal.partition(), requestCount)
                              && state.getSeals().listSeals().contains(seal)) {
                            var _ = stores.submitChange(getCopy(seal).prepareDiscard());
                          }
                        }));
  }
}
