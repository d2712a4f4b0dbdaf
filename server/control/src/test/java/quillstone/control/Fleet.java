package quillstone.control;

import java.util.List;
import java.util.stream.IntStream;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/** Members for tests. */
public final class Fleet {
  private Fleet() {}

  public static NodeId node(int number) {
    return new NodeId("n" + number);
  }

  public static Member member(int number, int rack, Role... roles) {
    return new Member(node(number), "r" + rack, List.of(roles), "host" + number + ":1", "");
  }

  /** Data nodes from n1 on, dealt over the racks from r1 on. */
  public static List<Member> dataNodes(int count, int racks) {
    return IntStream.range(0, count)
        .mapToObj(i -> member(i + 1, i % racks + 1, Role.DATA))
        .toList();
  }
}
