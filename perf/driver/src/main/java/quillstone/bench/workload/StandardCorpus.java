package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static quillstone.bench.workload.Vocabulary.append;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The standard workload's documents. Each belongs to a <em>story</em>, which has some rare names
 * and a date and belongs to a <em>topic</em>, which has a vocabulary. One in ten is a
 * near-duplicate, and a quarter are {@link Forms} instead, so equal scores are common.
 */
public final class StandardCorpus implements Corpus {
  /** How long the documents that are no forms are, what kinds they have, and how many are forms. */
  private record Profile(
      double meanWords, double lengthSigma, int maxWords, int[] kindPercent, double formShare) {}

  /** Forms are short, so all documents together have 250 words on average. Half are news. */
  private static final Profile WIDE = new Profile(296, 1.5, 50_000, new int[] {67, 21, 12}, 0.25);

  private static final Profile NARROW = new Profile(250, 1, 20_000, new int[] {55, 30, 15}, 0);
  private static final int[] FORM_KIND_PERCENT = {0, 70, 30};
  private static final int MIN_WORDS = 5;
  private static final int WORDS_PER_SENTENCE = 19;

  /** Stories and near-duplicates stay within runs of this many document numbers. */
  private static final int RUN = 4096;

  private static final double DUPLICATE_SHARE = 0.1;
  private static final Zipf ORIGINALS = Zipf.bounded(RUN, 2);
  private static final Zipf STORIES = Zipf.bounded(1024, 8);
  private static final Zipf TOPICS = Zipf.bounded(5000, 20);
  private static final Zipf SOURCE_RANKS = Zipf.bounded(500, 2);
  private static final String[] SOURCES =
      IntStream.range(0, 500).mapToObj(i -> Vocabulary.word(3000 + i)).toArray(String[]::new);
  private static final String[] KINDS = {"news", "filing", "record"};
  private static final int LAST_DAY = (int) LocalDate.of(2026, 12, 31).toEpochDay();
  private static final int DAYS = 36 * 365;

  /** Keeps the random choices for different purposes apart. */
  private enum Salt {
    DUPLICATE(1),
    STORY(2),
    TITLE(3),
    BODY(4),
    EDIT(5),
    FIELDS(6),
    FORM(7);

    final int value;

    Salt(int value) {
      this.value = value;
    }
  }

  private record Fields(String kind, String source, int day) {}

  private final long seed;
  private final Profile profile;
  private final Forms forms;

  public StandardCorpus(long seed) {
    this(seed, WIDE);
  }

  private StandardCorpus(long seed, Profile profile) {
    this.seed = seed;
    this.profile = profile;
    this.forms = new Forms(seed);
  }

  /** The corpus with no forms, and with lengths that vary less. */
  public static StandardCorpus narrow(long seed) {
    return new StandardCorpus(seed, NARROW);
  }

  @Override
  public String word(int term) {
    return Vocabulary.word(term);
  }

  @Override
  public String title(long number, int revision) {
    int[] terms = revised(firstTitle(number), number, revision);
    byte[] text = new byte[terms.length * (Vocabulary.MAX_LETTERS + 2)];
    return new String(text, 0, spell(terms, text, 0), US_ASCII);
  }

  @Override
  public Integer publishedDay(long number) {
    return fields(number).day();
  }

  @Override
  public Document document(long number, int revision) {
    int[] title = firstTitle(number);
    int[] body =
        isForm(number)
            ? forms.body(hash(Salt.FORM, number), revision)
            : proseBody(number, revision, title);
    Fields fields = fields(number);
    return new Document(
        revised(title, number, revision), body, fields.kind(), fields.source(), fields.day());
  }

  private boolean isForm(long number) {
    return Dice.unit(hash(Salt.FORM, number)) < profile.formShare();
  }

  private int[] firstTitle(long number) {
    return isForm(number)
        ? forms.title(hash(Salt.FORM, number))
        : proseOf(originalOf(number), Salt.TITLE).title();
  }

  private int[] proseBody(long number, int revision, int[] title) {
    long original = originalOf(number);
    double sigma = profile.lengthSigma();
    var shape = new Dice(hash(Salt.FIELDS, original));
    double logMean = StrictMath.log(profile.meanWords()) - sigma * sigma / 2;
    long length = Math.round(StrictMath.exp(logMean + sigma * shape.gaussian()));
    int[] body = new int[Math.clamp(length, MIN_WORDS, profile.maxWords())];
    proseOf(original, Salt.BODY).write(title, body, 0, body.length);
    long story = storyOf(original);
    if (original != number) {
      edit(story, title, body, hash(Salt.EDIT, number), 0.05);
    }
    if (revision > 0) {
      edit(story, title, body, Dice.hash(hash(Salt.EDIT, number), revision), 0.5);
    }
    return body;
  }

  /** Kind, source and date go with the subject more often than not, as they do in an archive. */
  private Fields fields(long number) {
    long story = storyOf(originalOf(number));
    int[] kindPercent = isForm(number) ? FORM_KIND_PERCENT : profile.kindPercent();
    var own = new Dice(hash(Salt.FIELDS, ~number));
    var topical = new Dice(topicOf(story));
    String kind = KINDS[(own.chance(0.6) ? topical : own).percentile(kindPercent)];
    String source = SOURCES[SOURCE_RANKS.rank(own.chance(0.3) ? topicOf(story) : own.bits())];
    double age = Dice.unit(Dice.hash(story, -1));
    int day = LAST_DAY - (int) (age * age * DAYS) - own.below(30);
    return new Fields(kind, source, day);
  }

  @Override
  public byte[] source(long number, int revision) {
    Document document = document(number, revision);
    int words = document.title().length + document.body().length;
    byte[] json = new byte[128 + words * (Vocabulary.MAX_LETTERS + 2)];
    int at = append("{\"title\":\"", json, 0);
    at = spell(document.title(), json, at);
    at = append("\",\"body\":\"", json, at);
    at = spell(document.body(), json, at);
    at = append(".\",\"kind\":\"" + document.kind(), json, at);
    at = append("\",\"source\":\"" + document.source(), json, at);
    if (document.publishedDay() != null) {
      at = append("\",\"published\":\"" + LocalDate.ofEpochDay(document.publishedDay()), json, at);
    }
    return Arrays.copyOf(json, append("\"}", json, at));
  }

  /** The document that this one nearly repeats, or its own number. */
  private long originalOf(long number) {
    long bits = hash(Salt.DUPLICATE, number);
    if (Dice.unit(bits) >= DUPLICATE_SHARE) {
      return number;
    }
    long earlier = number - number % RUN + ORIGINALS.rank(Dice.hash(bits, 0));
    return earlier < number ? originalOf(earlier) : number;
  }

  private long storyOf(long number) {
    return Dice.hash(hash(Salt.STORY, ~(number / RUN)), STORIES.rank(hash(Salt.STORY, number)));
  }

  private long topicOf(long story) {
    return Dice.hash(seed, -1 - TOPICS.rank(story));
  }

  private Prose proseOf(long number, Salt salt) {
    long story = storyOf(number);
    return new Prose(seed, topicOf(story), story, new Dice(hash(salt, number)));
  }

  /** Rewrites one passage, of up to the given share of the body. */
  private void edit(long story, int[] title, int[] body, long editSeed, double maxShare) {
    var dice = new Dice(editSeed);
    int length = (int) Math.ceil(body.length * maxShare * dice.unit());
    int from = dice.below(body.length - length + 1);
    new Prose(seed, topicOf(story), story, dice).write(title, body, from, from + length);
  }

  /** Adds a word that tells this revision from the 100,000 before and after it. */
  private int[] revised(int[] title, long number, int revision) {
    if (revision == 0) {
      return title;
    }
    int[] longer = Arrays.copyOf(title, title.length + 1);
    longer[title.length] = 1000 + Math.floorMod((hash(Salt.EDIT, number) >> 1) + revision, 100_000);
    return longer;
  }

  private long hash(Salt salt, long value) {
    return Dice.hash(seed * 8 + salt.value, value);
  }

  private static int spell(int[] terms, byte[] out, int start) {
    int at = start;
    for (int sentence = 0; sentence < terms.length; sentence += WORDS_PER_SENTENCE) {
      if (sentence > 0) {
        at = append(". ", out, at);
      }
      int first = at;
      for (int i = sentence; i < Math.min(terms.length, sentence + WORDS_PER_SENTENCE); i++) {
        at = Vocabulary.spell(terms[i], out, at);
        if (terms[i] == Vocabulary.VERSUS) {
          out[at++] = '.';
        }
        out[at++] = ' ';
      }
      at--;
      out[first] = (byte) Character.toUpperCase(out[first]);
    }
    return at;
  }
}
