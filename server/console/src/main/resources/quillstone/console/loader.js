// Loads what a view shows. Only the latest request counts, and one whose failure may pass is made again.

import { mayPass } from "./failures.js";
import { Retry } from "./retry.js";

export class Loader {
  #retry = new Retry();
  #latest = 0;
  #failure;
  #fetch;
  #draw;
  #drawFailure;

  constructor(fetch, draw, drawFailure) {
    this.#fetch = fetch;
    this.#draw = draw;
    this.#drawFailure = drawFailure;
  }

  load() {
    this.abandon();
    this.#attempt();
  }

  abandon() {
    this.#latest++;
    this.#failure = undefined;
    this.#retry.reset();
  }

  retry() {
    if (this.#failure && mayPass(this.#failure)) {
      this.#retry.ifDue(() => this.#attempt());
    }
  }

  async #attempt() {
    const number = ++this.#latest;
    const [{ value, reason }] = await Promise.allSettled([this.#fetch()]);
    if (number === this.#latest) {
      this.#failure = reason;
      reason ? this.#drawFailure(reason) : this.#draw(value);
    }
  }
}
