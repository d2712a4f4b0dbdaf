package quillstone.model.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;

/**
 * Writes files that belong to the operator, who chooses who may read them and what lies beside
 * them. For the files of a data folder there is {@link DurableFiles}.
 */
public final class OperatorFiles {
  private static final int ROOT = 0;
  private static final int OTHERS_READ = 04;
  private static final int GROUP_READS_AND_WRITES = 060;

  /** What a file is for, which decides whom it may pass to where its owner or group cannot stay. */
  private enum Use {
    SECRET,
    PLAIN,
    SHARED
  }

  private OperatorFiles() {}

  /**
   * Durably sets the file's whole content. A reader, or a crash, finds the old content or the new.
   * The file keeps its permissions and access list, and a symbolic link stays. It keeps its owner
   * and group too if this user can give them. If not, this fails where a reader would be shut out.
   */
  public static void replace(Path name, byte[] content) throws IOException {
    replace(name, new ByteArrayInputStream(content), Use.PLAIN);
  }

  /** The same, for a file that is private from its first moment, and gains no reader. */
  public static void replaceSecret(Path name, byte[] content) throws IOException {
    replace(name, new ByteArrayInputStream(content), Use.SECRET);
  }

  /** The same, for a file of any size that no node reads, and that a group may keep together. */
  public static void replaceShared(Path name, InputStream content) throws IOException {
    replace(name, content, Use.SHARED);
  }

  private static void replace(Path name, InputStream content, Use use) throws IOException {
    Path file = Files.isSymbolicLink(name) ? name.toRealPath() : name.toAbsolutePath();
    Path scratch = file.resolveSibling(".quillstone-" + UUID.randomUUID());
    scratch.toFile().deleteOnExit();
    try {
      if (Files.exists(file)) {
        // Java can carry an access list over only with a copy.
        Files.copy(file, scratch, COPY_ATTRIBUTES);
        keepReaders(file, scratch, use);
        write(scratch, content, Files.getPosixFilePermissions(file));
      } else {
        write(scratch, content, Files.getPosixFilePermissions(create(scratch, use)));
      }
      Files.move(scratch, file, ATOMIC_MOVE);
    } catch (IOException e) {
      IOUtils.deleteFilesIgnoringExceptions(scratch);
      throw e;
    }
    DurableFiles.syncFolder(file.resolveSibling(""));
  }

  private static Path create(Path file, Use use) throws IOException {
    return use == Use.SECRET
        ? Files.createFile(
            file, PosixFilePermissions.asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE)))
        : Files.createFile(file);
  }

  /** Only root can give a file away, or to a group that the owner is not in. */
  private static void keepReaders(Path file, Path copy, Use use) throws IOException {
    PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
    int mode = (int) Files.getAttribute(file, "unix:mode");
    var made = Files.getFileAttributeView(copy, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    boolean sameGroup = made.readAttributes().group().equals(old.group());
    // New files here get that group, so it is the one in which the folder's users work together.
    boolean amongMembers =
        use == Use.SHARED && sameGroup && (mode & GROUP_READS_AND_WRITES) == GROUP_READS_AND_WRITES;
    if (!sameGroup) {
      try {
        made.setGroup(old.group());
        sameGroup = true;
      } catch (FileSystemException _) {
        // This user is not in it.
      }
    }
    // Root's group is what `chown USER` leaves behind, and root reads any file.
    boolean groupIsIdle =
        (mode & GROUP_READS_AND_WRITES) == 0
            || (use != Use.SECRET && Files.getAttribute(file, "unix:gid").equals(ROOT));
    boolean ownerStillReads = made.getOwner().equals(old.owner()) || amongMembers;
    if ((mode & OTHERS_READ) == 0 && !(ownerStillReads && (sameGroup || groupIsIdle))) {
      throw new IOException(
          "%s was left as it is, since it would no longer belong to %s:%s. Run this as a user who can give it that owner and group"
              .formatted(file, old.owner().getName(), old.group().getName()));
    }
  }

  private static void write(Path file, InputStream content, Set<PosixFilePermission> permissions)
      throws IOException {
    var writable = new HashSet<>(permissions);
    writable.add(OWNER_WRITE);
    permit(file, writable);
    try (var out = FileChannel.open(file, WRITE, TRUNCATE_EXISTING, NOFOLLOW_LINKS)) {
      permit(file, permissions);
      content.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
  }

  /** A share that gives all its files one mode refuses to set even that. */
  private static void permit(Path file, Set<PosixFilePermission> permissions) throws IOException {
    if (!Files.getPosixFilePermissions(file).equals(permissions)) {
      Files.setPosixFilePermissions(file, permissions);
    }
  }
}
