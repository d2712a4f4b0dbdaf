package quillstone.cli.bucket;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.records.backup.BackupStore;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Writes an object of unknown length from memory: one part is sent while the next is filled. No
 * reader sees any of it before the commit. Owned by one thread.
 */
final class ObjectWriter implements BackupStore.Draft {
  /** A part but the last must have 5 MiB. */
  static final int FIRST_PART_BYTES = 8 << 20;

  /** An upload may have 10,000 parts, so they double after each so many. That allows 500 GB. */
  private static final int PARTS_PER_SIZE = 1700;

  private static final String WRITER = "quillstone-writer";

  /** What must be there for the commit to take effect. */
  record Condition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
    static final Condition ANY = new Condition(null, null);
    static final Condition ABSENT = new Condition(null, "*");
  }

  private static final class Part extends ByteArrayOutputStream {
    RequestBody body() {
      return RequestBody.fromContentProvider(
          () -> new ByteArrayInputStream(buf, 0, count), count, "application/octet-stream");
    }

    /** Every store checks this one, and refuses a part that was damaged on its way. */
    String md5() {
      try {
        MessageDigest digest = MessageDigest.getInstance("MD5");
        digest.update(buf, 0, count);
        return Base64.getEncoder().encodeToString(digest.digest());
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException("every JDK has MD5", e);
      }
    }
  }

  private final ObjectStore store;
  private final Location.InBucket object;
  private final String mark = UUID.randomUUID().toString();
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private Part filling = new Part();
  private @Nullable String upload;

  private final OutputStream stream =
      new OutputStream() {
        @Override
        public void write(int oneByte) throws IOException {
          write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int done = 0, count; done < length; done += count) {
            int partBytes = FIRST_PART_BYTES << (parts.size() / PARTS_PER_SIZE);
            if (filling.size() == partBytes) {
              sendPart();
            }
            count = Math.min(length - done, partBytes - filling.size());
            filling.write(bytes, offset + done, count);
          }
        }
      };

  ObjectWriter(ObjectStore store, Location.InBucket object) {
    this.store = store;
    this.object = object;
  }

  /** One that has been given all of its content. */
  static ObjectWriter of(ObjectStore store, Location.InBucket object, byte[] content)
      throws IOException {
    var writer = new ObjectWriter(store, object);
    try {
      writer.stream.write(content);
      return writer;
    } catch (IOException e) {
      IOUtils.closeWhileHandlingException(writer);
      throw e;
    }
  }

  ObjectStore store() {
    return store;
  }

  Location.InBucket object() {
    return object;
  }

  /** What tells its object from that of any other writer. */
  String mark() {
    return mark;
  }

  static @Nullable String markIn(Map<String, String> metadata) {
    return metadata.entrySet().stream()
        .filter(each -> each.getKey().equalsIgnoreCase(WRITER))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  boolean isInParts() {
    return upload != null;
  }

  static IOException writtenMeanwhile(Location.InBucket object) {
    return new IOException(object + " was written by another command meanwhile");
  }

  @Override
  public OutputStream stream() {
    return stream;
  }

  @Override
  public void commit() throws IOException {
    commit(Condition.ANY);
  }

  /** It counts only once the store has confirmed it. A gateway may answer 200 in its place. */
  void commit(Condition condition) throws IOException {
    try {
      if (upload == null) {
        put(condition);
      } else {
        sendPart();
        awaitLastPart();
        complete(condition);
      }
    } catch (IOException e) {
      // A try whose answer was lost makes the next one fail.
      if (!isWritten()) {
        throw ObjectStore.statusOf(e) == 412
            ? (IOException) writtenMeanwhile(object).initCause(e)
            : e;
      }
    }
    upload = null;
  }

  @Override
  public void close() throws IOException {
    String unfinished = upload;
    upload = null;
    if (unfinished != null) {
      abort(store, object, unfinished);
    }
  }

  static void abort(ObjectStore store, Location.InBucket object, String upload) throws IOException {
    store.call(
        object,
        s3 ->
            s3.abortMultipartUpload(
                it -> it.bucket(object.bucket()).key(object.key()).uploadId(upload)));
  }

  private void put(Condition condition) throws IOException {
    String md5 = filling.md5();
    PutObjectResponse answer =
        store.call(
            object,
            s3 ->
                s3.putObject(
                    it ->
                        it.bucket(object.bucket())
                            .key(object.key())
                            .metadata(Map.of(WRITER, mark))
                            .contentMD5(md5)
                            .ifMatch(condition.ifMatch)
                            .ifNoneMatch(condition.ifNoneMatch),
                    filling.body()));
    // A page may have a tag too. The store's is the MD5, unless it encrypts.
    String tag = Objects.toString(answer.eTag(), "").toLowerCase(Locale.ROOT);
    if (!tag.contains(HexFormat.of().formatHex(Base64.getDecoder().decode(md5)))
        && (tag.isEmpty() || answer.serverSideEncryptionAsString() == null)) {
      throw unconfirmed();
    }
  }

  /** Gives what only the store's own answer has. */
  private String confirmed(Function<S3Client, @Nullable String> request) throws IOException {
    String proof = store.call(object, s3 -> Objects.toString(request.apply(s3), ""));
    if (proof.isEmpty()) {
      throw unconfirmed();
    }
    return proof;
  }

  private IOException unconfirmed() {
    return new IOException(
        object
            + ": the answer was 200, but not the store's confirmation, so a gateway may have kept the upload from it");
  }

  /** From now on it is written in parts, however short it is. Gives the upload's id. */
  String beginUpload() throws IOException {
    if (upload == null) {
      upload =
          confirmed(
              s3 ->
                  s3.createMultipartUpload(
                          it ->
                              it.bucket(object.bucket())
                                  .key(object.key())
                                  .metadata(Map.of(WRITER, mark)))
                      .uploadId());
    }
    return upload;
  }

  private void sendPart() throws IOException {
    String id = beginUpload();
    awaitLastPart();
    Part full = filling;
    int number = parts.size() + 1;
    parts.add(
        CompletableFuture.supplyAsync(() -> send(id, number, full), Thread::startVirtualThread));
    filling = new Part();
  }

  private CompletedPart send(String id, int number, Part part) {
    try {
      String tag =
          confirmed(
              s3 ->
                  s3.uploadPart(
                          it ->
                              it.bucket(object.bucket())
                                  .key(object.key())
                                  .uploadId(id)
                                  .partNumber(number)
                                  .contentMD5(part.md5()),
                          part.body())
                      .eTag());
      return CompletedPart.builder().partNumber(number).eTag(tag).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitLastPart() throws IOException {
    try {
      if (!parts.isEmpty()) {
        var _ = parts.getLast().join();
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  private void complete(Condition condition) throws IOException {
    List<CompletedPart> all = parts.stream().map(CompletableFuture::join).toList();
    confirmed(
        s3 ->
            s3.completeMultipartUpload(
                    it ->
                        it.bucket(object.bucket())
                            .key(object.key())
                            .uploadId(upload)
                            .multipartUpload(whole -> whole.parts(all))
                            .ifMatch(condition.ifMatch)
                            .ifNoneMatch(condition.ifNoneMatch))
                .eTag());
  }

  private boolean isWritten() {
    try {
      return store
          .call(object, s3 -> s3.headObject(it -> it.bucket(object.bucket()).key(object.key())))
          .metadata()
          .containsValue(mark);
    } catch (IOException _) {
      return false;
    }
  }
}
