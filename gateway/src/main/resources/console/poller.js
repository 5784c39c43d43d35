const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 30_000;
const MAX_FRESH_AGE_MILLIS = 4000;

/** Keeps some panels current. Each poller is independent, so a slow request delays no other. */
export class Poller {
  /** The failure of the latest request, or null. */
  error = null;
  #fetchData;
  #showData;
  #controller = null;
  #timer;
  #updatedAtMillis = 0;
  #freshSinceMillis = 0;

  /** `fetchData(signal)` returns a promise of the argument of `showData`. */
  constructor(label, panelIds, fetchData, showData) {
    this.label = label;
    this.panelIds = panelIds;
    this.#fetchData = fetchData;
    this.#showData = showData;
  }

  /** Sends a request now. The response to an earlier one is ignored. */
  async startPolling() {
    const startMillis = Date.now();
    this.#updatedAtMillis ||= startMillis;
    this.#cancelRequest();
    const { signal } = (this.#controller = new AbortController());
    try {
      const data = await this.#fetchData(
        AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]),
      );
      signal.throwIfAborted();
      this.#showData(data);
      if (this.isStale()) {
        this.#freshSinceMillis = Date.now();
      }
      this.#updatedAtMillis = Date.now();
      this.error = null;
    } catch (error) {
      if (signal.aborted) {
        return;
      }
      this.error = error;
    }
    const delayMillis = startMillis + POLL_INTERVAL_MILLIS - Date.now();
    this.#timer = setTimeout(() => this.startPolling(), delayMillis);
  }

  stopPolling() {
    this.#cancelRequest();
    this.#updatedAtMillis = 0;
    this.error = null;
  }

  getAgeMillis() {
    return this.#updatedAtMillis && Date.now() - this.#updatedAtMillis;
  }

  isStale() {
    return this.error !== null || this.getAgeMillis() > MAX_FRESH_AGE_MILLIS;
  }

  /** Returns whether the data is fresh, and was so throughout the last `durationMillis`. */
  wasFreshFor(durationMillis) {
    return !this.isStale() && Date.now() - this.#freshSinceMillis >= durationMillis;
  }

  #cancelRequest() {
    clearTimeout(this.#timer);
    this.#controller?.abort();
  }
}
