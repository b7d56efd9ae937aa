package dev.tenure.core.placement;

import static dev.tenure.core.environment.FailureDetector.KEEPALIVE_INTERVAL_NS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.HealthReport.LinkFault;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Pings the nodes that are of interest on every tick, and finds the <em>gaps</em> between their
 * pongs. TCP turns a lost packet into a gap of at least its retransmission timeout of 200 ms. A
 * distant or congested link delays all pongs alike, and so has none.
 *
 * <p>A gap is a sum of scheduled tick intervals, so a pause of this node adds nothing to it.
 * Neither does a peer that is only slow count as silent, so it is sent no reports and no probes.
 */
final class LinkMonitor {
  private static final long MIN_GAP_NS = MILLISECONDS.toNanos(150);
  private static final long SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(600);
  private static final long GAP_MEMORY_NS = SECONDS.toNanos(3);

  /** How long a link without a fault is monitored after the last request for that. */
  private static final long INTEREST_TTL_NS = SECONDS.toNanos(3);

  /**
   * An overloaded cluster makes every node suspect most others, and pings to all of them would keep
   * it overloaded. A silent link does not count, so it cannot hide another.
   */
  private static final int MAX_SUSPECTED_LINKS = 8;

  private static final class Link {
    final Queue<Long> gapEndTimesNs = new ArrayDeque<>();
    long lastInterestNs;
    long gapNs;
    boolean isPingPending;

    /** Whether only a suspicion has started the monitoring. */
    boolean isSuspected;

    /** From the last pong; negative before the first. */
    long peerPausedNs = -1;

    /**
     * Whether the open gap is more than a queue at the peer: the failure detector has lost it too,
     * or its timer has sent a ping, which shows that it has handled its input.
     */
    boolean isGapConfirmed;

    boolean isSilent() {
      return isGapConfirmed && gapNs >= SILENCE_TIMEOUT_NS;
    }

    int countGaps() {
      return gapEndTimesNs.size() + (isGapConfirmed ? 1 : 0);
    }
  }

  private final Environment environment;
  private final MapService maps;
  private final Map<Address, Link> links = new TreeMap<>();
  private long silenceExpiryNs;

  LinkMonitor(Environment environment, MapService maps) {
    this.environment = environment;
    this.maps = maps;
    this.silenceExpiryNs = environment.scheduler().getNowNs();
  }

  /** Monitors the link to {@code node} for a few seconds, and for as long as it has a fault. */
  void monitorLink(Address node) {
    if (!node.equals(maps.getSelf().address())) {
      links.computeIfAbsent(node, _ -> new Link()).lastInterestNs =
          environment.scheduler().getNowNs();
    }
  }

  /**
   * Like {@link #monitorLink}, unless many links are monitored for suspicions and show no fault.
   */
  void monitorSuspectedLink(Address node) {
    if (links.containsKey(node)) {
      monitorLink(node);
    } else if (links.values().stream().filter(link -> link.isSuspected && !link.isSilent()).count()
        < MAX_SUSPECTED_LINKS) {
      monitorLink(node);
      Link link = links.get(node);
      if (link != null) {
        link.isSuspected = true;
      }
    }
  }

  /** Stops monitoring the nodes that have failed or left, according to {@code map}. */
  void retainMembers(ClusterMap map) {
    links
        .keySet()
        .removeIf(node -> {
          Member member = map.findMember(node);
          return member == null || member.state() == Member.State.FAILED;
        });
  }

  /** Ends a tick that was scheduled {@code intervalNs} after the previous one. */
  void onTick(long intervalNs) {
    long nowNs = environment.scheduler().getNowNs();
    links
        .values()
        .removeIf(link -> link.countGaps() == 0 && nowNs - link.lastInterestNs > INTEREST_TTL_NS);
    links.forEach((node, link) -> {
      link.gapEndTimesNs.removeIf(timeNs -> nowNs - timeNs > GAP_MEMORY_NS);
      // A pong may be queued behind a large message that is still arriving.
      if (link.isPingPending && !environment.network().isReceivingFrom(node)) {
        link.gapNs += intervalNs;
      }
      // The keepalive that the detector requests after one interval needs the other to arrive.
      if (environment.network().getDirectSilenceNs(node) >= 2 * KEEPALIVE_INTERVAL_NS) {
        confirmGap(link);
      }
      if (link.isSilent()) {
        silenceExpiryNs = nowNs + GAP_MEMORY_NS;
      }
      link.isPingPending = true;
      maps.sendMessage(node, new ClusterMessage.Ping());
    });
  }

  /**
   * Probes each silent node through a random member of {@code map} that is not known to be silent.
   */
  void probeSilentNodes(ClusterMap map) {
    for (Address node : links.keySet()) {
      if (isSilent(node)) {
        List<Address> candidates =
            map.members().stream()
                .filter(member -> member.state() != Member.State.FAILED)
                .map(Member::address)
                .filter(relay ->
                    !relay.sharesProcessWith(node)
                        && !relay.sharesProcessWith(maps.getSelf().address())
                        && !isSilent(relay))
                .toList();
        if (!candidates.isEmpty()) {
          maps.getRelays()
              .probeNode(node, candidates.get(environment.random().nextInt(candidates.size())));
        }
      }
    }
  }

  void handlePing(Address sender) {
    Link link = links.get(sender);
    if (link != null) {
      confirmGap(link);
    }
  }

  void handlePong(Address sender, ClusterMessage.Pong pong) {
    maps.getRelays().removeRoute(sender);
    Link link = links.get(sender);
    if (link == null) {
      return;
    }
    boolean isExplainedByPause =
        link.peerPausedNs < 0 || 2 * (pong.pausedNs() - link.peerPausedNs) >= link.gapNs;
    if (link.gapNs >= MIN_GAP_NS && !isExplainedByPause) {
      link.gapEndTimesNs.add(environment.scheduler().getNowNs());
    }
    link.peerPausedNs = pong.pausedNs();
    link.gapNs = 0;
    link.isGapConfirmed = false;
    link.isPingPending = false;
  }

  boolean hasGaps(Address node) {
    Link link = links.get(node);
    return link != null && link.countGaps() > 0;
  }

  boolean isSilent(Address node) {
    Link link = links.get(node);
    return link != null && link.isSilent();
  }

  boolean wasAnyLinkRecentlySilent() {
    return environment.scheduler().getNowNs() - silenceExpiryNs < 0;
  }

  List<LinkFault> listFaults() {
    List<LinkFault> faults = new ArrayList<>();
    links.forEach((node, link) -> {
      if (link.countGaps() > 0) {
        faults.add(new LinkFault(node, link.countGaps(), isSilent(node)));
      }
    });
    return faults;
  }

  private static void confirmGap(Link link) {
    link.isGapConfirmed |= link.gapNs >= MIN_GAP_NS;
  }
}
