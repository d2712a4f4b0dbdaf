package quillstone.api.query;

/**
 * One piece of a search box's text.
 *
 * @param text as it was typed, without the quotes of a phrase or the colon of a name
 * @param slop what follows a phrase's tilde, or else {@link BoxTree.Phrase#NO_SLOP}
 * @param touches whether no space stands between it and the token before
 */
record BoxToken(Kind kind, String text, int slop, boolean touches) {
  enum Kind {
    WORD,
    PHRASE,
    /** Text in square or curly brackets, where a field is named. */
    BRACKETS,
    /** The name of a field, which governs the next operand. */
    NAME,
    /** A name that is no field, and is text together with the next token. */
    STRANGE_NAME,
    OPEN,
    CLOSE,
    BOOST,
    AND,
    OR,
    NOT,
    MINUS,
    BUT_NOT,
    CONNECTOR,
    END;

    boolean startsOperand() {
      return switch (this) {
        case WORD, PHRASE, BRACKETS, NAME, STRANGE_NAME, OPEN -> true;
        case CLOSE, BOOST, AND, OR, NOT, MINUS, BUT_NOT, CONNECTOR, END -> false;
      };
    }
  }
}
