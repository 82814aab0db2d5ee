import { reportErrors } from "./dom.js";
import { formatCount, formatTime, parseTime } from "./format.js";
import { MapView } from "./map_view.js";

// Listings are in id order, and an id starts with its launcher's hash. A prefix of the listing is
// therefore a sample by launcher.
const MAX_VESSELS = 50_000;
const MAX_PAGES = 800;

// Loads a body's vessels at one time, and draws each page as it arrives.
export class MapPanel {
  #panel;
  #api;
  #fields;
  #view;
  #bodies = [];
  #generation = 0;
  #hasLoaded = false;

  constructor(panel, api, onSelectVessel) {
    this.#panel = panel;
    this.#api = api;
    this.#view = new MapView(panel.querySelector("canvas"), onSelectVessel);
    const form = panel.querySelector("form");
    this.#fields = form.elements;
    this.#fields.body.addEventListener("change", () => form.requestSubmit());
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      reportErrors(panel, () => this.#loadVessels());
    });
  }

  showTime(time) {
    this.#fields.time.value = formatTime(time);
    this.#fields.time.form.requestSubmit();
  }

  // Applies until one page has loaded, so the map recovers from a failed first request.
  suggestTime(time) {
    if (!this.#hasLoaded) this.showTime(time);
  }

  async #loadBodies() {
    this.#bodies = (await this.#api.sendRequest("bodies")).bodies;
    this.#fields.body.replaceChildren(
      ...this.#bodies.map(({ name }) => new Option(name, name, false, name === "Earth")));
  }

  async #loadVessels() {
    const time = String(parseTime(this.#fields.time.value));
    const generation = ++this.#generation;
    if (!this.#bodies.length) await this.#loadBodies();
    const body = this.#bodies[this.#fields.body.selectedIndex];
    const vessels = [];
    const showProgress = (suffix) => {
      this.#view.setScene(body.radius_m / 1000, vessels);
      this.#panel.querySelector("output").value = `${formatCount(vessels.length)} vessels${suffix}`;
    };
    const request = { body_id: body.body_id, time };
    for (let pageCount = 0; pageCount < MAX_PAGES && vessels.length < MAX_VESSELS; ++pageCount) {
      showProgress(" so far");
      const page = await this.#api.sendRequest("map", request);
      if (generation !== this.#generation) return;
      this.#hasLoaded = true;
      page.vessel_ids.forEach((id, index) => {
        const [x, y, z] = page.positions_km.slice(3 * index, 3 * index + 3);
        vessels.push({ id, kind: page.kinds[index], x, y, z });
      });
      if (page.next_after_vessel_id === "0") return showProgress("");
      request.after_vessel_id = page.next_after_vessel_id;
    }
    showProgress(`, a sample of about ${formatCount(100 * request.after_vessel_id / 2 ** 64)}%`);
  }
}
