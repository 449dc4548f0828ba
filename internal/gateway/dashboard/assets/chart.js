// A line chart of one value per second.

import { formatInteger, getElement } from "./elements.js";

const margin = { left: 52, top: 8, bottom: 20 };

/**
 * @param {string} canvasId
 * @param {string[]} labels The time of each value.
 * @param {(number | undefined)[][]} seriesList Oldest value first. An undefined value leaves a gap.
 */
export function drawChart(canvasId, labels, seriesList) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement(canvasId));
  const { clientWidth: width, clientHeight: height } = canvas;
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  const style = getComputedStyle(canvas);
  context.scale(devicePixelRatio, devicePixelRatio);

  const largest = Math.max(10, ...seriesList.flat().map((value) => value ?? 0));
  const step = 10 ** Math.floor(Math.log10(largest));
  const axisMaximum = Math.ceil(largest / step) * step;
  const toY = (/** @type {number} */ value) => margin.top + (height - margin.top - margin.bottom) * (1 - value / axisMaximum);

  Object.assign(context, { font: "11px system-ui, sans-serif", textAlign: "right", textBaseline: "middle" });
  Object.assign(context, { fillStyle: style.getPropertyValue("--muted"), strokeStyle: style.getPropertyValue("--border") });
  for (const value of [0, axisMaximum / 2, axisMaximum]) {
    context.fillText(formatInteger(value), margin.left - 6, toY(value));
    context.strokeRect(margin.left, toY(value), width, 0);
  }
  context.fillText(labels.at(-1) ?? "", width, height - 6);
  context.textAlign = "left";
  context.fillText(labels[0] ?? "", margin.left, height - 6);

  seriesList.forEach((series, seriesIndex) => {
    Object.assign(context, { lineWidth: 2, lineCap: "round", strokeStyle: style.getPropertyValue(`--series-${seriesIndex}`) });
    context.setLineDash(seriesIndex === 0 ? [] : [4, 4]);
    context.beginPath();
    series.forEach((value, index) => {
      if (value === undefined) {
        return;
      }
      const x = margin.left + ((width - margin.left - 2) * index) / Math.max(series.length - 1, 1);
      if (series[index - 1] === undefined) {
        context.moveTo(x, toY(value));
      }
      context.lineTo(x + 0.1, toY(value));
    });
    context.stroke();
  });
}
