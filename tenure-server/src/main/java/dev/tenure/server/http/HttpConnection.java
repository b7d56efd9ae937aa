package dev.tenure.server.http;

import dev.tenure.server.http.RouteTable.HandlerRoute;
import dev.tenure.server.http.RouteTable.PublicRoute;
import dev.tenure.server.http.RouteTable.Route;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. Its state belongs to the endpoint's thread.
 *
 * <p>A request runs only once all of it has arrived. One that fails earlier is answered at once,
 * and the rest of it is discarded, since closing a socket with unread input can destroy the answer.
 * The next request is decoded when this one has ended and its response is written.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its receiver.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The time for the head of the next request, and then again for its body. */
  private static final long RECEIVE_TIMEOUT_SECONDS = 30;

  /** The time from the end of a request until the client has taken its response. */
  private static final long RESPONSE_TIMEOUT_SECONDS = 60;

  /** A request whose body is arriving. */
  private record Reception(Route route, RouteRequest request) {}

  private final Channel channel;
  private final RequestDecoder decoder;
  private final RouteTable routes;
  private final HttpCapacity capacity;
  private final PauseDetector pauses;
  private final long acceptedNs;
  private @Nullable Future<?> timeout;
  private @Nullable Reception reception;
  private boolean isRequestComplete;
  private boolean isResponseComplete;
  private boolean isAnswering;
  private boolean isHeadRequest;
  private boolean isClosing;
  private volatile boolean isKeptAlive = true;

  HttpConnection(
      Channel channel,
      RequestDecoder decoder,
      RouteTable routes,
      HttpCapacity capacity,
      PauseDetector pauses) {
    this.channel = channel;
    this.decoder = decoder;
    this.routes = routes;
    this.capacity = capacity;
    this.pauses = pauses;
    this.acceptedNs = pauses.getNowNs();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    capacity.addChannel(channel);
    restartTimeout(RECEIVE_TIMEOUT_SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    capacity.removeChannel(channel);
    cancelTimeout();
    discardReception();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isKeptAlive = false;
      if (isAnswering) {
        completeRequest();
      } else {
        channel.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        // The decoder discards all further input.
        isKeptAlive = false;
        rejectRequest(describeDecodingFailure(message.decoderResult().cause()));
        return;
      } else if (message instanceof HttpRequest head) {
        receiveHead(head);
      } else if (message instanceof HttpContent content && reception != null) {
        reception.request().appendBody(content.content());
      }
      if (message instanceof LastHttpContent && reception != null) {
        startRequest(reception);
      }
    } catch (RuntimeException e) {
      rejectRequest(e);
    }
    if (message instanceof LastHttpContent) {
      completeRequest();
    }
  }

  private void receiveHead(HttpRequest head) {
    capacity.markReplaceable(channel);
    restartTimeout(RECEIVE_TIMEOUT_SECONDS);
    isHeadRequest = head.method().equals(HttpMethod.HEAD);
    boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
    // Whether a body follows is unclear after an error here, so the connection cannot go on.
    isKeptAlive = false;
    List<String> codings = head.headers().getAll("Transfer-Encoding");
    if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
      throw new IllegalArgumentException("expected Transfer-Encoding chunked, got " + codings);
    }
    isKeptAlive = HttpUtil.isKeepAlive(head) && !awaitsContinue;
    RequestTarget target = RequestTarget.parse(head.uri());
    RouteTable.Selection selection =
        routes.selectRoute(
            head.method().name(), target.segments(), head.headers().get("Authorization"));
    Route route = selection.route();
    if (route instanceof HandlerRoute) {
      capacity.markAuthenticated(channel);
    }
    long length = HttpUtil.getContentLength(head, 0L);
    RouteRequest.checkBodyLength(length);
    if (route instanceof PublicRoute && (length > 0 || !codings.isEmpty())) {
      throw new IllegalArgumentException("this path takes no body");
    }
    isKeptAlive = HttpUtil.isKeepAlive(head);
    reception =
        new Reception(
            route,
            new RouteRequest(
                route.template(), target, head.headers(), selection.caller(), capacity));
    if (awaitsContinue) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void startRequest(Reception received) {
    switch (received.route()) {
      case PublicRoute route ->
          route
              .responder()
              .get()
              .exceptionally(HttpConnection::createErrorResponse)
              .thenAcceptAsync(this::writeResponse, channel.eventLoop());
      case HandlerRoute route -> {
        // This dates the request, so a pause after the check counts against its deadline.
        received.request().finishBody();
        checkForPause();
        capacity.beginRequest(channel);
        Thread.startVirtualThread(() -> runHandler(route, received.request()));
      }
    }
    reception = null;
    isAnswering = true;
    restartTimeout(RESPONSE_TIMEOUT_SECONDS);
  }

  private void checkForPause() {
    if (pauses.hasPausedSince(acceptedNs)) {
      isKeptAlive = false;
      throw new HttpException(
          HttpStatus.BAD_GATEWAY,
          "this node was paused for over "
              + PauseDetector.MAX_PAUSE_SECONDS
              + " s, so the age of the request is unknown; send it on a new connection");
    }
  }

  /** Runs on the request's virtual thread. */
  private void runHandler(HandlerRoute route, RouteRequest request) {
    ChannelFuture write;
    try {
      RouteResponse response = createResponse(route, request);
      write = createWriter().writeResponse(response);
    } catch (RuntimeException e) {
      LOG.error("Writing the response for {} failed", request, e);
      write = channel.newFailedFuture(e);
    }
    write.addListener(result -> {
      request.releaseCapacity();
      if (isKeptAlive || channel.config().isAutoRead()) {
        capacity.endRequest();
      } else {
        // A stopping node must not exit with unread input, which would reset the connection.
        channel.closeFuture().addListener(_ -> capacity.endRequest());
      }
      completeResponse(result.isSuccess());
    });
  }

  private static RouteResponse createResponse(HandlerRoute route, RouteRequest request) {
    RouteResponse response;
    try {
      response = route.handler().handleRequest(request);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      response = createErrorResponse(e, request);
    }
    // The outcome of an event is no document, so this never hides one.
    return response.body() instanceof RouteResponse.Document(byte[] bytes)
            && !request.tryReserveDocumentBytes(bytes.length)
        ? RouteResponse.ofError(
            HttpStatus.TOO_MANY_REQUESTS, "overloaded: this node has too many responses pending")
        : response;
  }

  private static RouteResponse createErrorResponse(
      Throwable failure, @Nullable RouteRequest request) {
    RouteResponse event =
        request != null && failure instanceof HttpException exception
            ? WatchStream.convertFailure(request, exception)
            : null;
    return event == null ? createErrorResponse(failure) : event;
  }

  private static RouteResponse createErrorResponse(Throwable failure) {
    if (failure instanceof HttpException exception) {
      return exception.toResponse();
    } else if (failure instanceof IllegalArgumentException) {
      return RouteResponse.ofError(HttpStatus.BAD_REQUEST, String.valueOf(failure.getMessage()));
    }
    LOG.error("An HTTP request failed", failure);
    return RouteResponse.ofError(HttpStatus.INTERNAL_SERVER_ERROR, "see the node's log");
  }

  private static HttpException describeDecodingFailure(Throwable cause) {
    return new HttpException(
        switch (cause) {
          case TooLongHttpLineException _ -> HttpStatus.URI_TOO_LONG;
          case TooLongHttpHeaderException _ -> HttpStatus.HEADERS_TOO_LARGE;
          default -> HttpStatus.BAD_REQUEST;
        },
        "malformed request: " + cause.getMessage());
  }

  private void rejectRequest(RuntimeException failure) {
    RouteRequest request = reception == null ? null : reception.request();
    discardReception();
    if (!isAnswering) {
      isAnswering = true;
      writeResponse(createErrorResponse(failure, request));
    }
  }

  private void discardReception() {
    if (reception != null) {
      reception.request().releaseCapacity();
      reception = null;
    }
  }

  private void writeResponse(RouteResponse response) {
    createWriter()
        .writeResponse(response)
        .addListener(result -> completeResponse(result.isSuccess()));
  }

  private ResponseWriter createWriter() {
    if (capacity.isStopping()) {
      isKeptAlive = false;
    }
    return new ResponseWriter(
        channel, isKeptAlive, isHeadRequest, () -> restartTimeout(RESPONSE_TIMEOUT_SECONDS));
  }

  private void completeRequest() {
    if (!isRequestComplete) {
      isRequestComplete = true;
      decoder.pauseDecoding();
      endExchangeIfComplete();
    }
  }

  private void completeResponse(boolean isWritten) {
    isResponseComplete = true;
    if (isWritten) {
      endExchangeIfComplete();
    } else {
      channel.close();
    }
  }

  private void endExchangeIfComplete() {
    if (isResponseComplete && (isRequestComplete || !isKeptAlive)) {
      // A new task, since this may run inside the decoder, and so that connections take turns.
      channel.eventLoop().execute(this::awaitNextRequest);
    }
  }

  private void awaitNextRequest() {
    if (isClosing || !channel.isActive()) {
      return;
    }
    capacity.markReplaceable(channel);
    restartTimeout(RECEIVE_TIMEOUT_SECONDS);
    if (!isKeptAlive) {
      isClosing = true;
      LingeringClose.closeChannel(channel);
      return;
    }
    isRequestComplete = false;
    isResponseComplete = false;
    isAnswering = false;
    isHeadRequest = false;
    decoder.resumeDecoding(channel.pipeline());
  }

  private void handleTimeout() {
    if (reception != null) {
      isKeptAlive = false;
      restartTimeout(RESPONSE_TIMEOUT_SECONDS);
      rejectRequest(
          new HttpException(
              HttpStatus.REQUEST_TIMEOUT,
              "the body did not arrive within " + RECEIVE_TIMEOUT_SECONDS + " s"));
    } else if (isKeptAlive && isResponseComplete) {
      // The body of a rejected request is still arriving.
      isKeptAlive = false;
      awaitNextRequest();
    } else {
      channel.close();
    }
  }

  private void restartTimeout(long seconds) {
    cancelTimeout();
    timeout = channel.eventLoop().schedule(this::handleTimeout, seconds, TimeUnit.SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
