import { createElement, fillTable, reportErrors } from "./dom.js";
import { formatCount, formatKind, formatTime } from "./format.js";

const HEADINGS = ["sequence", "write", "stamp", "actor", "cargo", "partner"];

function formatVersion(version) {
  const actor = version.actor_id === "0" ? "operator" : version.actor_id;
  return [
    version.sequence,
    formatKind(version.write_kind),
    formatTime(version.stamp),
    version.write_kind === "WRITE_KIND_UPDATE" ? "" : actor,
    version.attributes.cargo.map((goods) => `${formatCount(goods.quantity)} × #${goods.good_id}`).join(", "),
    version.partner_id === "0" ? "" : version.partner_id,
  ];
}

function describeVessel({ name, kind, owner_id: ownerId }) {
  return [
    createElement("strong", {}, createElement("bdi", {}, name)),
    ` ${formatKind(kind)}, ${ownerId === "0" ? "no owner" : `owned by player ${ownerId}`}`,
  ];
}

// One vessel's retained versions, a page at a time.
export class VesselPanel {
  #panel;
  #api;
  #form;
  #nextButton;
  #nextRequest;
  #generation = 0;

  constructor(panel, api) {
    this.#panel = panel;
    this.#api = api;
    this.#form = panel.querySelector("form");
    this.#nextButton = panel.querySelector("#more-versions");
    const { vessel, updates } = this.#form.elements;
    const showPage = (request) => reportErrors(panel, () => this.#loadPage(request));
    updates.addEventListener("change", () => this.#form.requestSubmit());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      showPage({ vessel_id: vessel.value.trim(), events_only: !updates.checked });
    });
    this.#nextButton.addEventListener("click", () => showPage(this.#nextRequest));
  }

  showVessel(vesselId) {
    this.#form.elements.vessel.value = vesselId;
    this.#form.requestSubmit();
  }

  async #loadPage(request) {
    const generation = ++this.#generation;
    const summary = this.#panel.querySelector("output");
    const table = this.#panel.querySelector("table");
    summary.replaceChildren();
    table.replaceChildren();
    this.#nextButton.hidden = true;
    const page = await this.#api.sendRequest("operator/list_versions", request);
    if (generation !== this.#generation) return;
    const last = page.versions.at(-1);
    if (!last) throw new Error(`vessel ${request.vessel_id} has no such retained versions`);
    summary.replaceChildren(...describeVessel(last.attributes));
    fillTable(table, HEADINGS, page.versions.map(formatVersion));
    this.#nextRequest = { ...request, after_sequence: last.sequence };
    this.#nextButton.hidden = !page.has_more_versions;
  }
}
