package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpCapacityTest {
  private final HttpCapacity capacity = new HttpCapacity();

  @Test
  void connectionsWithoutATokenDisplaceOnlyEachOther() {
    List<Channel> authenticated = openChannels(HttpCapacity.MAX_CONNECTIONS / 2);
    authenticated.forEach(capacity::markAuthenticated);

    List<Channel> anonymous = openChannels(2 * HttpCapacity.MAX_CONNECTIONS);

    assertThat(authenticated).allMatch(Channel::isOpen);
    assertThat(anonymous.stream().filter(Channel::isOpen))
        .hasSize(HttpCapacity.MAX_CONNECTIONS - authenticated.size());
  }

  @Test
  void newConnectionsHaveTimeToSendATokenToAFullEndpoint() {
    openChannels(HttpCapacity.MAX_CONNECTIONS).forEach(capacity::markAuthenticated);

    assertThat(openChannels(HttpCapacity.MAX_CONNECTIONS / 16)).allMatch(Channel::isOpen);
  }

  private List<Channel> openChannels(int count) {
    return Stream.generate(this::openChannel).limit(count).toList();
  }

  private Channel openChannel() {
    Channel channel = new EmbeddedChannel();
    var _ = channel.closeFuture().addListener(_ -> capacity.removeChannel(channel));
    capacity.addChannel(channel);
    return channel;
  }
}
