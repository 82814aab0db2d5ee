import { createElement, createLoader, fillTable, handleSubmit } from "./dom.js";
import { formatCount, formatKind, formatRealTime, formatTime } from "./format.js";
import { createLink, createPlayerLink, createVesselLink, getState, pushState, watchState } from "./url_state.js";

const HEADINGS = ["sequence", "write", "stamp", "actor", "real time", "cargo", "partner"];
const MAX_UNIVERSE_TIME = String(2n ** 62n);

const createTimeLink = (time) => createLink("vessel", { time }, formatTime(time));

function formatVersion(version) {
  const actor = version.actor_id === "0" ? "operator" : createPlayerLink(version.actor_id);
  return [
    version.sequence,
    formatKind(version.write_kind),
    createTimeLink(version.stamp),
    version.write_kind.endsWith("_UPDATE") ? "" : actor,
    formatRealTime(version.real_time_ms),
    version.attributes.cargo.map((goods) => `${formatCount(goods.quantity)} × #${goods.good_id}`).join(", "),
    version.partner_id === "0" ? "" : createVesselLink(version.partner_id),
  ];
}

function describeIdentity({ name, kind, owner_id: ownerId }) {
  return [
    createElement("strong", {}, createElement("bdi", {}, name)),
    ` ${formatKind(kind)}, `,
    ...(ownerId === "0" ? ["no owner"] : ["owned by player ", createPlayerLink(ownerId)]),
  ];
}

function describeLocation({ version, status, motion }, bodies) {
  const createBodyLink = ({ name }) => createLink("map", { body: name, camera: "" }, name);
  const writtenBody = bodies.get(version.state.motion.body_id);
  if (status === "VESSEL_STATUS_DOCKED") return ["docked to ", createVesselLink(version.attributes.host_id)];
  if (status === "VESSEL_STATUS_CRASHED") return ["crashed, after its last write near ", createBodyLink(writtenBody)];

  const body = bodies.get(motion.body_id);
  const [x, y, z] = [motion.x_mm, motion.y_mm, motion.z_mm].map(Number);
  if (status === "VESSEL_STATUS_LANDED") {
    const [latitude, longitude] = [Math.atan2(z, Math.hypot(x, y)), Math.atan2(y, x)]
      .map((radians) => (radians * 180 / Math.PI).toFixed(2));
    return ["landed on ", createBodyLink(body), ` at latitude ${latitude}°, longitude ${longitude}°`];
  }
  const altitudeKm = Math.hypot(x, y, z) / 1e6 - body.radius_m / 1e3;
  const speed = Math.hypot(motion.vx_um_s, motion.vy_um_s, motion.vz_um_s) / 1e6;
  return [
    body === writtenBody ? "" : `escaped from ${writtenBody.name}, `,
    `flying ${formatCount(altitudeKm)} km above `, createBodyLink(body), ` at ${formatCount(speed)} m/s`,
  ];
}

// `current` and `newest` are undefined if the vessel does not exist at `time`, or has been removed.
function describeStatus(time, current, newest, [first, last], bodies, cleanupNote) {
  const isBeforeFirst = BigInt(time) < BigInt(first.stamp);
  const absence = isBeforeFirst ? ["no version before ", createTimeLink(first.stamp)] : ["removed"];
  const status = current ? describeLocation(current, bodies) : cleanupNote ? [cleanupNote] : absence;
  const removal = last.write_kind === "WRITE_KIND_REMOVE" ? `removed at ${formatTime(last.stamp)}` : "removed";
  return [
    ...describeIdentity((current?.version ?? newest?.version ?? last).attributes),
    ...(newest ? [] : [" ", createElement("span", { className: "badge bad" }, removal)]),
    createElement("p", {}, `At ${formatTime(time, 4)}: `, ...status),
  ];
}

// Where one vessel is at the map's time, and its retained versions, a page at a time.
export class VesselPanel {
  #panel;
  #api;
  #lastSequence;

  constructor(panel, api) {
    this.#panel = panel;
    this.#api = api;
    const loadPage = createLoader(panel, (...parameters) => this.#fetchPage(...parameters));
    const form = panel.querySelector("form");
    const { vessel, updates } = form.elements;
    updates.addEventListener("change", () => form.requestSubmit());
    handleSubmit(form, () => pushState({ vessel: vessel.value.trim(), updates: updates.checked ? "1" : "" }));
    panel.querySelector(".more").addEventListener("click", () => loadPage(getState(), this.#lastSequence));
    watchState(["vessel", "updates", "time"], (state) => {
      if (vessel !== document.activeElement || state.vessel) vessel.value = state.vessel ?? "";
      updates.checked = Boolean(state.updates);
      panel.querySelector("output").value = state.vessel ? "" : "Click a vessel on the map, or enter its id.";
      this.#showVersions({ versions: [] });
      loadPage(state);
    });
  }

  async #fetchPage({ vessel, updates, time = "0" }, afterSequence) {
    if (!vessel) return undefined;
    const page = await this.#listVersions(vessel, !updates, afterSequence);
    if (afterSequence) return () => this.#showVersions(page);
    const [current, newest, bodies, cleanupNote] = await Promise.all([
      this.#findVessel(vessel, time), this.#findVessel(vessel, MAX_UNIVERSE_TIME), this.#api.getBodies(),
      this.#api.describeCleanup(time)]);
    // Cleanup can leave a vessel with updates only.
    const versions = page.versions.length ? page.versions : [newest?.version ?? []].flat();
    if (!versions.length) throw new Error(await this.#describeAbsence(vessel));
    const last = newest ? versions.at(-1) : await this.#findLastEvent(vessel, page);
    return () => {
      this.#panel.querySelector("output").replaceChildren(
        ...describeStatus(time, current, newest, [versions[0], last], bodies, cleanupNote));
      this.#showVersions(page);
    };
  }

  async #listVersions(vesselId, isEventsOnly, afterSequence) {
    try {
      return await this.#api.sendRequest("operator/list_versions",
        { vessel_id: vesselId, events_only: isEventsOnly, after_sequence: afterSequence, includes_real_time: true });
    } catch (error) {
      if (error.cause === "NOT_FOUND") return { versions: [] };
      throw error;
    }
  }

  // The removal, which has the vessel's final name and owner.
  async #findLastEvent(vesselId, firstPage) {
    let last = firstPage.versions.at(-1);
    for (let page = firstPage; page.has_more_versions && page.versions.length;) {
      page = await this.#listVersions(vesselId, true, last.sequence);
      last = page.versions.at(-1) ?? last;
    }
    return last;
  }

  async #describeAbsence(vesselId) {
    const floor = await this.#api.getCleanupFloor();
    return BigInt(floor) > 0n
      ? `vessel ${vesselId} was removed before the cleanup floor, ${formatTime(floor, 4)}, and its history is ` +
        "deleted, or it never existed"
      : `vessel ${vesselId} has never existed`;
  }

  async #findVessel(vesselId, time) {
    try {
      return (await this.#api.sendRequest("operator/get_vessel", { vessel_id: vesselId, time })).vessels.vessels[0];
    } catch (error) {
      if (["NOT_FOUND", "TARGET_IN_PAST"].includes(error.cause)) return undefined;
      throw error;
    }
  }

  #showVersions({ versions, has_more_versions: hasMore }) {
    fillTable(this.#panel.querySelector("table"), versions.length ? HEADINGS : [], versions.map(formatVersion));
    this.#lastSequence = versions.at(-1)?.sequence;
    this.#panel.querySelector(".more").hidden = !hasMore;
  }
}
