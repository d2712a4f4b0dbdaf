// Asks again for what came back incomplete, less and less often, so that open pages add little to an overload.

const FIRST_PAUSE_MS = 1000;
const LONGEST_PAUSE_MS = 8000;

export class Retry {
  #pauseMs = FIRST_PAUSE_MS;
  #dueAt = 0;

  reset() {
    this.#pauseMs = FIRST_PAUSE_MS;
    this.#dueAt = 0;
  }

  /** Runs the attempt, unless one is under way or has only just ended. */
  async ifDue(attempt) {
    if (performance.now() >= this.#dueAt) {
      this.#dueAt = Infinity;
      await attempt();
      this.#dueAt = performance.now() + this.#pauseMs;
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
  }
}
