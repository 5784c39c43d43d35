package dev.mover.storage.spi;

/** Names the receiver of a {@link CopyStore#read}, whose share of memory the response occupies. */
public final class ReadOrigin {
  /** Unbound for a read that another member has forwarded. */
  public static final ScopedValue<String> GATEWAY_ID = ScopedValue.newInstance();

  private ReadOrigin() {}
}
