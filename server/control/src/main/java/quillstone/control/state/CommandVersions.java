package quillstone.control.state;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.FeatureVersion;

/**
 * The feature version from which each command may be given. A controller exits on a command that it
 * cannot read, and cannot start again, so none may enter the log before then. It is 0 for those
 * that every node of this wire version can read.
 */
public final class CommandVersions {
  private CommandVersions() {}

  /** Why a cluster of this feature version must not be given the command, or null if it may. */
  public static @Nullable String objectionTo(Command command, int featureVersion) {
    return featureVersion < firstFor(command)
        ? "finish the upgrade first: a listed node last ran an older release, so start it with this one, or drain it"
        : null;
  }

  private static int firstFor(Command command) {
    return switch (command) {
      case Command.Found _,
          Command.BeginRestore _,
          Command.SettleBundle _,
          Command.EndRestore _,
          Command.Register _,
          Command.Drain _,
          Command.Forget _,
          Command.OnShards _,
          Command.Configure _,
          Command.AdoptSigningKey _ ->
          0;
      case Command.PlaceRestore place ->
          place.descent().alsoCopyOf().isEmpty()
              ? FeatureVersion.PROVENANCE
              : FeatureVersion.LATE_JOIN;
      case Command.DrainAll _, Command.ChangeHolds _ -> FeatureVersion.ROLLOUTS;
      case Command.SetControllers _ -> FeatureVersion.CONTROLLER_SETS;
      case Command.PassBaton _, Command.KeepBaton _ -> FeatureVersion.BATONS;
      case Command.Adopt _ -> FeatureVersion.KEPT_CATALOG;
      case Command.AdoptLate _ -> FeatureVersion.ANCESTRY;
      case Command.OnCollections on -> firstFor(on.command());
    };
  }

  private static int firstFor(CollectionCommand command) {
    return switch (command) {
      case CollectionCommand.Create _,
          CollectionCommand.UncheckedRename _,
          CollectionCommand.Join _,
          CollectionCommand.Settle _,
          CollectionCommand.Remap _,
          CollectionCommand.Track _,
          CollectionCommand.Shut _,
          CollectionCommand.Template _ ->
          0;
      case CollectionCommand.BeginCopy _,
          CollectionCommand.AdvanceCopy _,
          CollectionCommand.Rename _,
          CollectionCommand.JoinAsSeen _ ->
          FeatureVersion.PROVENANCE;
      case CollectionCommand.BeginJoin _, CollectionCommand.EndJoin _ -> FeatureVersion.SUCCESSION;
      case CollectionCommand.HoldIds _, CollectionCommand.ReleaseIds _ -> FeatureVersion.HOLDS;
      case CollectionCommand.StageTakedowns _ -> FeatureVersion.LATE_JOIN;
      case CollectionCommand.AnnounceCopy _, CollectionCommand.WithdrawCopy _ ->
          FeatureVersion.EARLY_COPIES;
      case CollectionCommand.OnOffsite on ->
          on.command() instanceof OffsiteCommand.Supplied
                  || on.command() instanceof OffsiteCommand.Locate
                  || on.command() instanceof OffsiteCommand.NoteGathered
                  || on.command() instanceof OffsiteCommand.Outrun
              ? FeatureVersion.COVERAGE
              : FeatureVersion.OFFSITE;
      case CollectionCommand.Route _ -> FeatureVersion.ROUTED_ORDER;
      case CollectionCommand.Heard _ -> FeatureVersion.LINEAGE_HISTORY;
      case CollectionCommand.RemapAll _ -> FeatureVersion.JOINT_REMAPS;
    };
  }
}
