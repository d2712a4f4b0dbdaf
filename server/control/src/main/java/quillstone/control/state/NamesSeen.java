package quillstone.control.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * The aliases on which a request's patterns, exclusions and {@code must_exist} rested when they
 * became actions. Under others it may mean something else, and must be read again.
 *
 * @param held those that it removes, all of the collections that it deletes, and all holders of
 *     those that it moves. Each is given as its own removal
 */
public record NamesSeen(List<Alias.Remove> held) {
  /** The controllers' log replays by it, so it can never change. */
  public static NamesSeen of(List<Alias.Action> actions, CollectionCatalog catalog) {
    var all = new HashSet<>(actions);
    var added = new HashSet<String>();
    var moved = new HashSet<String>();
    for (Alias.Action action : actions) {
      switch (action) {
        case Alias.Add add -> added.add(add.alias());
        case Alias.Remove remove -> moved.add(remove.alias());
        case Alias.RemoveIndex(int id) -> {
          CollectionEntry entry = catalog.ownerOf(id);
          moved.addAll(entry == null ? List.of() : entry.aliases().keySet());
        }
      }
    }
    moved.retainAll(added);
    var held = new ArrayList<Alias.Remove>();
    for (CollectionEntry entry : catalog.entries()) {
      boolean deleted = all.contains(new Alias.RemoveIndex(entry.id()));
      entry.aliases().keySet().stream()
          .sorted()
          .map(name -> new Alias.Remove(entry.id(), name))
          .filter(each -> deleted || all.contains(each) || moved.contains(each.alias()))
          .forEach(held::add);
    }
    return new NamesSeen(held);
  }
}
