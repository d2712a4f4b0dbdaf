package quillstone.scatter.inquiry;

import quillstone.model.search.Answer;

/** Why a search that has been parsed is refused. */
enum Refusal {
  LONG_LINE("more searches are waiting than the cluster can finish in time"),
  WAITED("the search waited for half of its time behind others"),
  TOO_LATE("the search's turn came with too little time left to finish it");

  private final String reason;

  Refusal(String reason) {
    this.reason = reason;
  }

  Answer answer() {
    return new Answer.Overloaded(reason);
  }
}
