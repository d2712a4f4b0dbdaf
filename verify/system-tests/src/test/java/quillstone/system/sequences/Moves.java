package quillstone.system.sequences;

import static quillstone.system.sequences.SwapStep.Change.ADD;
import static quillstone.system.sequences.SwapStep.Change.ADD_READING;
import static quillstone.system.sequences.SwapStep.Change.ADD_WRITING;
import static quillstone.system.sequences.SwapStep.Change.REMOVE;
import static quillstone.system.sequences.SwapStep.Change.REMOVE_INDEX;

import java.util.List;
import quillstone.system.sequences.SwapStep.Action;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Delete;

/** Every way to move the clients' name from one index to another, each as its requests. */
record Moves(String from, String to, boolean waived) {
  List<List<SwapStep>> keepingTheIndex() {
    return List.of(
        List.of(request(REMOVE.of(from), ADD.of(to))),
        List.of(request(ADD.of(to), REMOVE.of(from))),
        List.of(request(REMOVE.of(from)), request(ADD.of(to))),
        List.of(request(ADD.of(to)), request(REMOVE.of(from))),
        List.of(request(ADD_READING.of(from), ADD_WRITING.of(to))),
        List.of(request(ADD_WRITING.of(to)), request(REMOVE.of(from))),
        List.of(request(ADD_WRITING.of(from), ADD.of(to)), request(REMOVE.of(from))),
        List.of(
            request(ADD_READING.of(from)), request(ADD_WRITING.of(to)), request(REMOVE.of(from))));
  }

  List<List<SwapStep>> deletingTheIndex() {
    return List.of(
        List.of(request(REMOVE_INDEX.of(from), ADD.of(to))),
        List.of(request(ADD.of(to), REMOVE_INDEX.of(from))),
        List.of(request(ADD.of(to)), request(REMOVE_INDEX.of(from))),
        List.of(request(ADD.of(to)), new Delete(from)),
        List.of(request(ADD_WRITING.of(from), ADD.of(to)), new Delete(from)),
        List.of(new Delete(from), request(ADD.of(to))));
  }

  private SwapStep request(Action... actions) {
    return new Aliases(List.of(actions), waived);
  }
}
