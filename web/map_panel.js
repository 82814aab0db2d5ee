import { handleSubmit, reportErrors } from "./dom.js";
import { formatCount, formatTime, parseTime } from "./format.js";
import { MapView } from "./map_view.js";
import { getState, notifyListeners, pushState, replaceState, watchState } from "./url_state.js";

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
  #generation = 0;
  #hasLoaded = false;
  #shownTime;

  constructor(panel, api) {
    this.#panel = panel;
    this.#api = api;
    this.#view = new MapView(panel);
    const form = panel.querySelector("form");
    this.#fields = form.elements;
    const { body, time } = this.#fields;
    body.addEventListener("change", () => pushState({ body: body.value, camera: "" }));
    handleSubmit(form, () => reportErrors(panel, () => pushState({ time: String(parseTime(time.value)) })));
    watchState(["body", "time"], (state) => state.time && reportErrors(panel, () => this.#loadVessels(state)));
  }

  // Applies if the URL has no time. Until one page has loaded, it also repeats a failed request.
  suggestTime(time) {
    if (this.#hasLoaded && getState().time) return;
    replaceState({ time: getState().time ?? time });
    notifyListeners(["body"]);
  }

  #selectBody(bodies, name) {
    const body = bodies.find((candidate) => candidate.name === (name ?? "Earth")) ?? (name ? null : bodies[0]);
    this.#fields.body.replaceChildren(...bodies.map((option) => new Option(option.name)));
    this.#fields.body.selectedIndex = bodies.indexOf(body);
    if (!body) throw new Error(`body "${name}" is not in the universe`);
    return body;
  }

  async #loadVessels({ body: bodyName, time }) {
    const generation = ++this.#generation;
    const output = this.#panel.querySelector("output");
    output.value = "";
    this.#view.setScene(0, []);
    // A repeated request must not replace what the user is typing.
    if (time !== this.#shownTime || document.activeElement !== this.#fields.time) {
      this.#fields.time.value = formatTime(time);
    }
    this.#shownTime = time;
    const bodies = [...(await this.#api.getBodies()).values()];
    if (generation !== this.#generation) return;
    const body = this.#selectBody(bodies, bodyName);
    const vessels = [];
    const showProgress = (suffix) => {
      this.#view.setScene(body.radius_m / 1000, vessels);
      output.value = `${formatCount(vessels.length)} vessels${suffix}`;
    };
    const request = { body_id: body.body_id, time };
    for (let pageCount = 0; pageCount < MAX_PAGES && vessels.length < MAX_VESSELS; ++pageCount) {
      if (pageCount > 0) showProgress(" so far");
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
    return showProgress(`, a sample of about ${formatCount(100 * request.after_vessel_id / 2 ** 64)}%`);
  }
}
