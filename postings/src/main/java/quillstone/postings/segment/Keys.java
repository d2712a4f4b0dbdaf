package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.TermDictionary;

/** Each document's shard and id: a dictionary whose fields are shards and whose terms are ids. */
public final class Keys {
  public static final int ABSENT = TermDictionary.ABSENT;

  private final TermDictionary keys;

  public Keys(int expected) {
    this(new TermDictionary(expected));
  }

  private Keys(TermDictionary keys) {
    this.keys = keys;
  }

  /** Names the next document by a word whose field is the shard and whose text is the id. */
  public void add(Word key) {
    keys.append(key.field(), key.text(), key.hash());
  }

  /** The last document with this key, which is the only one that can be live, or ABSENT. */
  public int find(Word key) {
    return keys.findLast(key.field(), key.text(), key.hash());
  }

  /** The documents so far, for other threads to read while more are added. */
  public Keys snapshot() {
    return new Keys(keys.snapshot());
  }

  public int size() {
    return keys.size();
  }

  public int shard(int document) {
    return keys.fieldOf(document);
  }

  public BytesRef id(int document) {
    return keys.textOf(document, new BytesRef());
  }

  /** See {@link Segment#touchDocument}. */
  int touch(int document, int step) {
    if (step == 0) {
      return keys.fieldOf(document);
    }
    BytesRef id = id(document);
    return id.length == 0 ? 0 : id.bytes[id.offset];
  }

  Word key(int document) {
    return new Word(shard(document), id(document), keys.hashOf(document));
  }

  long bytesUsed() {
    return keys.bytesUsed();
  }
}
