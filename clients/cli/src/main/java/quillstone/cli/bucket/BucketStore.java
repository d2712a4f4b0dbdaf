package quillstone.cli.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import quillstone.records.backup.BackupStore;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A backup below a prefix. */
record BucketStore(ObjectStore store, Location.InBucket place) implements BackupStore {
  @Override
  public List<String> prepare() throws IOException {
    return store.call(
        place,
        s3 -> {
          var keys = new ArrayList<String>();
          for (var page :
              s3.listObjectsV2Paginator(
                  it -> it.bucket(place.bucket()).prefix(place.prefix()).delimiter("/"))) {
            page.contents().stream().map(S3Object::key).forEach(keys::add);
            page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(keys::add);
          }
          // A console makes a folder as an empty object with the prefix for its key.
          return keys.stream().map(this::nameOf).filter(name -> !name.isEmpty()).toList();
        });
  }

  @Override
  public InputStream open(String name) throws IOException {
    return new ObjectReader(store, place.child(name));
  }

  @Override
  public boolean reserve(String name) {
    return false;
  }

  /** An object is durable once it can be listed. */
  @Override
  public void force(Collection<String> names) {}

  @Override
  public Draft write(String name) {
    return new ObjectWriter(store, place.child(name));
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    try (var writer = ObjectWriter.of(store, place.child(name), content)) {
      writer.commit();
    }
  }

  @Override
  public void conclude(String name, byte[] content) throws IOException {
    ExclusiveCommit.create(store, place.child(name), content);
  }

  @Override
  public boolean concludeForAnother(String name, List<String> present) throws IOException {
    return ExclusiveCommit.takeOver(store, place.child(name), present);
  }

  /** An upload that was never completed has text too, though no listing of objects shows it. */
  @Override
  public void discard(List<String> names) throws IOException {
    for (String name : names) {
      store.delete(place.child(name));
    }
    String ofShards = place.prefix() + "shard-";
    List<MultipartUpload> open =
        store.call(
            place,
            s3 ->
                s3
                    .listMultipartUploadsPaginator(it -> it.bucket(place.bucket()).prefix(ofShards))
                    .uploads()
                    .stream()
                    .toList());
    for (MultipartUpload upload : open) {
      if (upload.key().startsWith(ofShards) && !nameOf(upload.key()).contains("/")) {
        ObjectWriter.abort(store, place.child(nameOf(upload.key())), upload.uploadId());
      }
    }
  }

  @Override
  public BackupStore resolve(String path) {
    String key = asPath().resolve(path).normalize().toString().substring(1);
    return new BucketStore(store, new Location.InBucket(place.bucket(), key));
  }

  @Override
  public String pathTo(BackupStore other) throws IOException {
    if (!(other instanceof BucketStore base) || !base.place.bucket().equals(place.bucket())) {
      throw new IOException("the base of a backup in a bucket must be in the same bucket");
    }
    return asPath().relativize(base.asPath()).toString();
  }

  @Override
  public String placeOf(String name) {
    return place.child(name).toString();
  }

  @Override
  public String toString() {
    return place.toString();
  }

  private String nameOf(String key) {
    return key.substring(place.prefix().length());
  }

  private Path asPath() {
    return Path.of("/", place.key());
  }
}
