package dev.mover.gateway.api.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.mover.gateway.api.resource.ResourceView;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.SettledResource;
import dev.mover.protocol.directory.Resources;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of what declaring a namespace lost does to each resource with a copy in it. */
record LossView(
    String namespace,
    boolean dryRun,
    long lostCount,
    long recoveredCount,
    long intactCount,
    long pendingCount,
    List<ResourceLoss> resources) {

  enum Outcome {
    /** The resource is not settled, and keeps its name. */
    PENDING,
    /** The resource is deleted. */
    LOST,
    /** The resource continues from an earlier state. */
    RECOVERED,
    /** The current copy is in another namespace, with every write. */
    INTACT
  }

  /**
   * @param copiedAtMillis if RECOVERED: every write that was acknowledged before this time is
   *     present, and later ones may be lost. It is null if no such time is recorded
   */
  record ResourceLoss(
      String name, String kind, Outcome outcome, @Nullable Long copiedAtMillis, String detail) {
    static ResourceLoss of(ResourceRecord resource, Outcome outcome, String detail) {
      String kind = ResourceView.formatKind(resource.getSpec().getKind());
      return new ResourceLoss(resource.getName(), kind, outcome, null, detail);
    }

    static ResourceLoss ofRecovered(ResourceRecord resource, Route copy, long copiedAtMillis) {
      String detail =
          "from the copy with epoch %d in %s".formatted(copy.getEpoch(), copy.getNamespace());
      ResourceLoss loss = of(resource, Outcome.RECOVERED, detail);
      return Resources.isRecordedTime(resource, copiedAtMillis)
          ? new ResourceLoss(loss.name, loss.kind, loss.outcome, copiedAtMillis, detail)
          : loss.appendDetail(", whose age is unknown");
    }

    static ResourceLoss fromRecord(SettledResource record) {
      Long copiedAtMillis = record.hasCopiedAtMillis() ? record.getCopiedAtMillis() : null;
      Outcome outcome = Outcome.valueOf(record.getOutcome());
      return new ResourceLoss(
          record.getName(), record.getKind(), outcome, copiedAtMillis, record.getDetail());
    }

    SettledResource toRecord(String resourceId) {
      SettledResource.Builder record =
          SettledResource.newBuilder()
              .setResourceId(resourceId)
              .setName(name)
              .setKind(kind)
              .setOutcome(outcome.name())
              .setDetail(detail);
      if (copiedAtMillis != null) {
        record.setCopiedAtMillis(copiedAtMillis);
      }
      return record.build();
    }

    ResourceLoss appendDetail(String suffix) {
      return new ResourceLoss(name, kind, outcome, copiedAtMillis, detail + suffix);
    }

    /** Rounds up to whole seconds. */
    @JsonProperty
    @Nullable Long getAgeMillis() {
      return copiedAtMillis == null
          ? null
          : Math.ceilDiv(Math.max(0, System.currentTimeMillis() - copiedAtMillis), 1000) * 1000;
    }
  }

  static LossView from(String namespace, boolean dryRun, Collection<ResourceLoss> losses) {
    return new LossView(
        namespace,
        dryRun,
        countOutcome(losses, Outcome.LOST),
        countOutcome(losses, Outcome.RECOVERED),
        countOutcome(losses, Outcome.INTACT),
        countOutcome(losses, Outcome.PENDING),
        losses.stream()
            .sorted(Comparator.comparing(ResourceLoss::outcome).thenComparing(ResourceLoss::name))
            .toList());
  }

  private static long countOutcome(Collection<ResourceLoss> losses, Outcome outcome) {
    return losses.stream().filter(loss -> loss.outcome() == outcome).count();
  }
}
