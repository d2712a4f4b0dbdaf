package quillstone.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.testkit.net.Loopback;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;
import quillstone.transport.net.NodeIdentity;
import quillstone.transport.net.TcpNetwork;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/** Which nodes a node will hear, and which it will tell. */
@Timeout(120)
class LinkTest {
  private static final Protocol<String> WORDS =
      new Protocol<>(99, Protocol.Traffic.CONTROL, Codec.of(String.class));

  private final SocketThreads threads = new SocketThreads("test", 1);
  private final ThreadLoop loop = new ThreadLoop("test", Throwable::printStackTrace);
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final List<TcpNetwork> networks = new ArrayList<>();

  @TempDir Path folder;
  private Keyring ours;
  private Keyring theirs;

  @BeforeEach
  void makeCredentials() throws IOException {
    ours = new Keyring(folder.resolve("ours"));
    theirs = new Keyring(folder.resolve("theirs"));
    for (Keyring keyring : List.of(ours, theirs)) {
      keyring.createIfAbsent();
      for (String node : List.of("a", "b", "c")) {
        keyring.addNode(node, "127.0.0.1");
      }
    }
    // The strangers trust us, so that only our own checks can keep them out.
    for (String node : List.of("a", "b")) {
      Files.copy(
          ours.authorityCertificate(),
          theirs.nodeFolder(node).resolve("ca.pem"),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @AfterEach
  void stop() {
    networks.forEach(TcpNetwork::close);
    loop.close();
    threads.close();
  }

  @Test
  void onlyTheHolderOfANamesCertificateIsHeardUnderIt() throws Exception {
    Address b = listen("b", links(ours, "b"));

    tell(b, new LinkSecurity.None(), "in clear text");
    tell(b, links(theirs, "a"), "from another cluster");
    tell(b, links(ours, "c"), "under another node's name");
    assertThat(heard.poll(2, TimeUnit.SECONDS)).isNull();

    tell(b, links(ours, "a"), "genuine");
    assertThat(heard.take()).isEqualTo("genuine");
  }

  @Test
  void nothingIsToldToAListenerWithoutTheCertificateOfItsName() throws Exception {
    tell(listen("b", links(theirs, "b")), links(ours, "a"), "to another cluster");
    tell(listen("b", links(ours, "c")), links(ours, "a"), "to another node");
    assertThat(heard.poll(2, TimeUnit.SECONDS)).isNull();

    tell(listen("b", links(ours, "b")), links(ours, "a"), "genuine");
    assertThat(heard.take()).isEqualTo("genuine");
  }

  @Test
  void aNodeRefusesToStartOnAnothersFolder() {
    assertThatThrownBy(() -> NodeCredentials.read(ours.nodeFolder("a"), new NodeId("b")))
        .hasMessageContaining("certificate of CN=a");
  }

  private static LinkSecurity links(Keyring keyring, String node) throws IOException {
    return NodeCredentials.read(keyring.nodeFolder(node), new NodeId(node)).links();
  }

  private Address listen(String name, LinkSecurity security) throws IOException {
    Address address = new Address(Loopback.HOST, Loopback.freePort());
    TcpNetwork network = network(name, address, security);
    network.listen(WORDS, loop, (_, words) -> heard.add(words));
    network.bind(address);
    return address;
  }

  private void tell(Address b, LinkSecurity security, String words) throws IOException {
    TcpNetwork network = network("a", new Address(Loopback.HOST, Loopback.freePort()), security);
    network.learn(new NodeId("b"), b);
    network.port(WORDS).send(new NodeId("b"), words);
  }

  private TcpNetwork network(String name, Address address, LinkSecurity security) {
    var identity = new NodeIdentity(new NodeId(name), address, 1, Map.of());
    networks.add(new TcpNetwork(identity, security, threads, new SimpleMeterRegistry()));
    return networks.getLast();
  }
}
