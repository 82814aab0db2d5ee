const DRAG_THRESHOLD_PX = 4;

export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

export function clampValue(value, minimum, maximum) {
  return Math.min(Math.max(value, minimum), maximum);
}

// Connects a canvas to its handlers, which work in CSS pixels. Returns a function that schedules
// one redraw for the next frame.
export function attachCanvas(canvas, { onDraw, onDrag, onZoom, onClick, onHover }) {
  let frame = 0;
  const scheduleDraw = () => {
    frame ||= requestAnimationFrame(() => {
      frame = 0;
      canvas.width = canvas.clientWidth * devicePixelRatio;
      canvas.height = canvas.clientHeight * devicePixelRatio;
      const context = canvas.getContext("2d");
      context.scale(devicePixelRatio, devicePixelRatio);
      context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
      onDraw(context, canvas.clientWidth, canvas.clientHeight);
    });
  };
  const addListener = (type, handle) => canvas.addEventListener(type, (event) => {
    handle(event);
    scheduleDraw();
  }, { passive: false });

  let dragDistance = 0;
  // The positions of the pressed pointers, by id. Two of them pinch.
  const pointers = new Map();
  addListener("pointerdown", (event) => {
    dragDistance = 0;
    pointers.set(event.pointerId, { x: event.offsetX, y: event.offsetY });
    canvas.setPointerCapture(event.pointerId);
  });
  for (const type of ["pointerup", "pointercancel"]) addListener(type, (event) => pointers.delete(event.pointerId));
  addListener("pointermove", (event) => {
    const { offsetX: x, offsetY: y } = event;
    const previous = pointers.get(event.pointerId);
    if (!previous) return onHover?.(x, y);
    const other = [...pointers.values()].find((pointer) => pointer !== previous);
    pointers.set(event.pointerId, { x, y });
    dragDistance += Math.hypot(x - previous.x, y - previous.y);
    if (!other) return onDrag(x - previous.x, y - previous.y, event.shiftKey);
    const getSeparation = (pointer) => Math.hypot(pointer.x - other.x, pointer.y - other.y) || 1;
    return onZoom(getSeparation(previous) / getSeparation({ x, y }), other.x, other.y);
  });
  addListener("click", (event) => {
    if (dragDistance < DRAG_THRESHOLD_PX) onClick(event.offsetX, event.offsetY);
  });
  addListener("wheel", (event) => {
    event.preventDefault();
    onZoom(Math.exp(event.deltaY / 400), event.offsetX, event.offsetY);
  });
  new ResizeObserver(scheduleDraw).observe(canvas);
  return scheduleDraw;
}
