/** What operators watch: the web page and the metrics. */
package reckon.web;
