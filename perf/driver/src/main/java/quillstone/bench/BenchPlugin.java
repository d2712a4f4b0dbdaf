package quillstone.bench;

import picocli.CommandLine;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/** Adds {@code bench} to the {@code quillstone} command, which finds this as a service. */
public final class BenchPlugin implements IModelTransformer {
  @Override
  public CommandSpec transform(CommandSpec root) {
    return root.addSubcommand("bench", new CommandLine(new BenchCommand()));
  }
}
