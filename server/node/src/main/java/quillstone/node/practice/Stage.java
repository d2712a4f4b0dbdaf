package quillstone.node.practice;

import quillstone.client.ClientOptions;
import quillstone.transport.fault.Fault;

/** A cluster to practise on, with one empty collection of the default mapping. */
public interface Stage extends AutoCloseable {
  /** For all of its coordinators. */
  ClientOptions client();

  /** Has all its nodes suffer the fault for so long. */
  void inflict(Fault fault, long millis);

  void heal();

  /** Cuts one of its nodes off for so long. */
  void isolate(int node, long millis);

  /** Has its coordinators act as on a machine that is so busy, from 0 to 1. */
  void pretendLoad(double share);

  /** Ends its threads, and removes its files. */
  @Override
  void close();
}
