package quillstone.client;

import java.net.URI;

/** Carries exchanges to one coordinator. Owned by the client's thread. */
interface Transport {
  URI address();

  void send(Exchange exchange);

  /** Fails the exchange now, and makes sure that it is not sent later. */
  void abandon(Exchange exchange, String reason);

  /** Drops the exchange if it still waits for a connection, and then never calls it back. */
  boolean withdraw(Exchange exchange);
}
