package dev.tenure.core.environment;

import java.util.function.Consumer;
import java.util.function.Predicate;

/** A network that intercepts the messages of {@link #delegate}, and forwards every query to it. */
public abstract class ForwardingNetwork implements Network {
  protected final Network delegate;

  protected ForwardingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public final void probeListener(Address node, Consumer<Boolean> callback) {
    delegate.probeListener(node, callback);
  }

  @Override
  public final Address getLocalAddress() {
    return delegate.getLocalAddress();
  }

  @Override
  public long getBacklogBytes(Address destination) {
    return delegate.getBacklogBytes(destination);
  }

  @Override
  public final long getNodeBacklogBytes() {
    return delegate.getNodeBacklogBytes();
  }

  @Override
  public final long getClientBacklogBytes() {
    return delegate.getClientBacklogBytes();
  }

  @Override
  public boolean isReceivingFrom(Address sender) {
    return delegate.isReceivingFrom(sender);
  }

  @Override
  public long getInputDelayNs() {
    return delegate.getInputDelayNs();
  }

  @Override
  public long getSilenceNs(Address node) {
    return delegate.getSilenceNs(node);
  }

  @Override
  public final long getDirectSilenceNs(Address node) {
    return delegate.getDirectSilenceNs(node);
  }

  @Override
  public final void dropKeepalives(Predicate<Address> isCutOff) {
    delegate.dropKeepalives(isCutOff);
  }
}
