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
  addListener("pointerdown", (event) => {
    dragDistance = 0;
    canvas.setPointerCapture(event.pointerId);
  });
  addListener("pointermove", (event) => {
    if (!event.buttons) return onHover?.(event.offsetX, event.offsetY);
    dragDistance += Math.hypot(event.movementX, event.movementY);
    onDrag(event.movementX, event.movementY);
  });
  addListener("click", (event) => {
    if (dragDistance < DRAG_THRESHOLD_PX) onClick(event.offsetX, event.offsetY);
  });
  addListener("wheel", (event) => {
    event.preventDefault();
    onZoom(Math.exp(event.deltaY / 400), event.offsetX);
  });
  new ResizeObserver(scheduleDraw).observe(canvas);
  return scheduleDraw;
}
