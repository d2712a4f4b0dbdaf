package quillstone.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Names our transport to Ratis, which makes an instance from this class's name. */
public final class NetworkRpcType implements RpcType {
  private static final String KEY = "quillstone.rpc";

  static Parameters parametersFor(NetworkRpc rpc) {
    var parameters = new Parameters();
    parameters.put(KEY, rpc, NetworkRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(KEY, NetworkRpc.class);
  }
}
