package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.Caller;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One end of the exchange that opens a connection. Each end proves that it knows the token of the
 * initiator's role, without sending it:
 *
 * <ol>
 *   <li>hello, from the initiator: magic, wire version, role, address, loop count, cluster id,
 *       nonce, and the descriptor of a named token;
 *   <li>challenge, from the acceptor: address, loop count, cluster id, nonce, signature;
 *   <li>response, from the initiator: signature. Messages follow it without a further round trip.
 * </ol>
 *
 * <p>A signature is an HMAC of the transcript so far. The transcript includes the acceptor's
 * address, so a process that binds the port of a stopped node can neither learn a token nor relay
 * the exchange to another node.
 *
 * <p>A client or administrator that knows its cluster's id connects to no node of another cluster,
 * so its requests need not repeat the id. Nodes compare ids in their messages instead.
 *
 * <p>Each nonce starts with {@link #VERSION_MARKER} and the sender's {@link ClusterVersion#LATEST},
 * as TLS 1.3 marks its random value. Version 7 takes those for random bytes, and sends no marker.
 * Each end refuses the other if that is older than it requires, so they have a version in common.
 */
final class Handshake {
  static final int MAGIC = 0x54454E55;

  /** The version that last changed the layout of these frames. */
  static final int WIRE_VERSION = 7;

  private static final String VERSION_MARKER = "tenure";

  private static final int NONCE_BYTES = 16;
  private static final int SIGNATURE_BYTES = 32;
  private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
  private static final Role[] ROLES = Role.values();
  private static final SecureRandom RANDOM = new SecureRandom();

  private enum State {
    EXPECTING_HELLO,
    EXPECTING_CHALLENGE,
    EXPECTING_RESPONSE,
    COMPLETE
  }

  private enum Signer {
    INITIATOR,
    ACCEPTOR
  }

  private final Credentials credentials;
  private final Address localAddress;
  private final int localLoopCount;
  private final long localClusterId;
  private final IntSupplier activeVersion;
  private final ByteWriter transcript = new ByteWriter();
  private State state = State.EXPECTING_HELLO;
  private Role initiatorRole;
  private @Nullable Caller namedCaller;
  private Role remoteRole = Role.NODE;
  private Address remoteAddress;
  private int remoteLoopCount = 1;
  private long remoteClusterId = ClusterMap.NO_CLUSTER;

  /** The newest version of the other end's build, from its first frame on. */
  private int remoteVersion = Integer.MAX_VALUE;

  /** Creates the acceptor's end, unless {@link #createHello} is called next. */
  Handshake(
      Credentials credentials,
      Address localAddress,
      int localLoopCount,
      long localClusterId,
      IntSupplier activeVersion) {
    this.activeVersion = activeVersion;
    this.localLoopCount = localLoopCount;
    this.localClusterId = localClusterId;
    this.credentials = credentials;
    this.localAddress = localAddress;
    this.initiatorRole = credentials.getRole();
    this.namedCaller = credentials.findNamedCaller();
    this.remoteAddress = localAddress;
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  /** Returns the other end's role, which is authenticated once the handshake is complete. */
  Role getRemoteRole() {
    return remoteRole;
  }

  /** Returns the caller of an initiator that is no node. */
  Caller getCaller() {
    return initiatorRole == Role.ADMIN
        ? Caller.ADMIN
        : Objects.requireNonNullElse(namedCaller, Caller.SHARED);
  }

  Address getRemoteAddress() {
    return remoteAddress;
  }

  int getRemoteLoopCount() {
    return remoteLoopCount;
  }

  /** Returns whether the connection may stay open once this end has learned {@code clusterId}. */
  boolean isValidInCluster(long clusterId) {
    return remoteClusterId == clusterId || (isComplete() && initiatorRole == Role.NODE);
  }

  /** Returns false if the other end is known to be too old for the current active version. */
  boolean hasValidVersion() {
    return remoteVersion >= getRequiredVersion();
  }

  byte[] createHello(Address destination) {
    remoteAddress = destination;
    state = State.EXPECTING_CHALLENGE;
    appendHello(localAddress, localLoopCount, localClusterId, createNonce());
    return transcript.toByteArray();
  }

  /**
   * Verifies the next frame and returns the frame to answer with, if any.
   *
   * @param mayBeNode false if the connection uses TLS and the other end presented no certificate
   */
  byte @Nullable [] handleFrame(ByteReader frame, boolean mayBeNode) {
    return switch (state) {
      case EXPECTING_HELLO -> handleHello(frame, mayBeNode);
      case EXPECTING_CHALLENGE -> handleChallenge(frame);
      case EXPECTING_RESPONSE -> {
        verifySignature(frame, Signer.INITIATOR);
        state = State.COMPLETE;
        yield null;
      }
      case COMPLETE -> throw new MalformedDataException("handshake frame after the handshake");
    };
  }

  private byte[] handleHello(ByteReader hello, boolean mayBeNode) {
    if (hello.readInt() != MAGIC) {
      throw new MalformedDataException("the first frame is not a Tenure handshake");
    }
    int version = hello.readVarInt();
    if (version != WIRE_VERSION) {
      throw new HandshakeException("expected wire version " + WIRE_VERSION + ", got " + version);
    }
    initiatorRole = hello.readEnum(ROLES);
    if (initiatorRole == Role.NODE && !mayBeNode) {
      throw new HandshakeException("the NODE role requires a certificate from the cluster's CA");
    }
    remoteRole = initiatorRole;
    remoteAddress = Address.readFrom(hello);
    remoteLoopCount = readLoopCount(hello, remoteRole);
    remoteClusterId = hello.readLong();
    byte[] nonce = hello.readRaw(NONCE_BYTES);
    verifyVersion(
        nonce,
        remoteRole == Role.NODE ? "node " + remoteAddress : "the " + remoteRole + " connection");
    if (hello.hasRemaining()) {
      if (initiatorRole != Role.CLIENT) {
        throw new MalformedDataException("the " + initiatorRole + " role has no named token");
      }
      namedCaller = Caller.readFrom(hello);
    }
    appendHello(remoteAddress, remoteLoopCount, remoteClusterId, nonce);

    ByteWriter challenge = new ByteWriter();
    localAddress.writeTo(challenge);
    challenge.writeByte(localLoopCount);
    transcript.writeRaw(challenge.writeLong(localClusterId).writeRaw(createNonce()).toByteArray());
    state = State.EXPECTING_RESPONSE;
    return challenge.writeRaw(signTranscript(Signer.ACCEPTOR)).toByteArray();
  }

  private byte[] handleChallenge(ByteReader challenge) {
    Address acceptor = Address.readFrom(challenge);
    acceptor.writeTo(transcript);
    remoteLoopCount = readLoopCount(challenge, Role.NODE);
    transcript.writeByte(remoteLoopCount);
    remoteClusterId = challenge.readLong();
    byte[] nonce = challenge.readRaw(NONCE_BYTES);
    transcript.writeLong(remoteClusterId).writeRaw(nonce);
    verifySignature(challenge, Signer.ACCEPTOR);
    verifyVersion(nonce, "node " + acceptor);
    if (!acceptor.equals(remoteAddress)) {
      throw new HandshakeException(
          "the node at " + remoteAddress + " has the address " + acceptor + "; use that spelling");
    }
    if (initiatorRole != Role.NODE
        && localClusterId != ClusterMap.NO_CLUSTER
        && remoteClusterId != ClusterMap.NO_CLUSTER
        && remoteClusterId != localClusterId) {
      throw new HandshakeException(
          "the node belongs to another cluster: expected cluster id %s, got %s"
              .formatted(
                  ClusterMap.formatClusterId(localClusterId),
                  ClusterMap.formatClusterId(remoteClusterId)));
    }
    state = State.COMPLETE;
    return signTranscript(Signer.INITIATOR);
  }

  private void verifyVersion(byte[] nonce, String remoteName) {
    boolean hasMarker = new String(nonce, StandardCharsets.ISO_8859_1).startsWith(VERSION_MARKER);
    remoteVersion = hasMarker ? Byte.toUnsignedInt(nonce[VERSION_MARKER.length()]) : WIRE_VERSION;
    if (!hasValidVersion()) {
      throw new HandshakeException(
          "%s has a build of version %d, and the cluster requires version %d; install a newer build"
              .formatted(remoteName, remoteVersion, getRequiredVersion()));
    }
  }

  private int getRequiredVersion() {
    return initiatorRole == Role.CLIENT ? ClusterVersion.OLDEST : activeVersion.getAsInt();
  }

  private static int readLoopCount(ByteReader frame, Role role) {
    int loopCount = frame.readByte();
    if (loopCount < 1 || loopCount > (role == Role.NODE ? Address.MAX_LOOP_COUNT : 1)) {
      throw new MalformedDataException("the " + role + " role cannot have " + loopCount + " loops");
    }
    return loopCount;
  }

  private void appendHello(Address initiator, int loopCount, long clusterId, byte[] nonce) {
    initiator.writeTo(
        transcript.writeInt(MAGIC).writeVarInt(WIRE_VERSION).writeEnum(initiatorRole));
    transcript.writeByte(loopCount).writeLong(clusterId).writeRaw(nonce);
    if (namedCaller != null) {
      namedCaller.writeTo(transcript);
    }
  }

  private void verifySignature(ByteReader frame, Signer signer) {
    if (!MessageDigest.isEqual(frame.readRaw(SIGNATURE_BYTES), signTranscript(signer))) {
      if (namedCaller != null) {
        throw new HandshakeException(
            "invalid credentials: the token "
                + namedCaller.getTokenName()
                + " is damaged, or was created with another admin.token");
      }
      throw new HandshakeException(
          "invalid credentials: the two ends hold a different "
              + initiatorRole.getHeldTokens().stream()
                  .map(Role::getTokenFileName)
                  .collect(Collectors.joining(" or ")));
    }
  }

  private byte[] signTranscript(Signer signer) {
    Mac mac = createMac(credentials.getSigningKey(initiatorRole, namedCaller));
    mac.update((byte) signer.ordinal());
    return mac.doFinal(transcript.toByteArray());
  }

  static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
      mac.init(new SecretKeySpec(key, SIGNATURE_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(SIGNATURE_ALGORITHM + " is unavailable", e);
    }
  }

  private static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    ByteBuffer.wrap(nonce)
        .put(VERSION_MARKER.getBytes(StandardCharsets.ISO_8859_1))
        .put((byte) ClusterVersion.LATEST);
    return nonce;
  }
}
