package quillstone.replication.replica;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import quillstone.control.Controllers;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.store.ShardStore;
import quillstone.replication.ReplicationSettings;

/** Everything that a replica takes from outside. */
record ReplicaEnvironment(
    Loop loop,
    InstantSource clock,
    Network network,
    Disk disk,
    ShardStore store,
    Controllers controllers,
    ReplicationSettings settings,
    MeterRegistry meters) {}
